# Errors that denied a possible payment

A model's reading of the SDK found three answers that claimed no effect although money may have moved.

| Wrong answer | Cause | Rule now |
|---|---|---|
| An attempt with a nonce was `Expired` after a restart, and a batch paid it again | The search started at `created_after`, a height of the replaced branch. A new signature can execute below it | After a restart, the search starts no later than the attempt's expiry window or the lowest restart height, whichever is higher. Batches, signed attempts and Python share it |
| Python raised `NotAcceptedError` or `ValueError` for a payout that had paid rows | Only the wallet consulted `is_interrupted` | `pay_rows` itself gives each error of an interrupted run the disposition `Unknown` |
| A rerun that waited for a credit was refused, also after a restart | The error became `Stalled`, and then a refusal for missing history | It is `BatchInterrupted` or `ChainRestarted` |

Starting at the expiry window alone is also safe, but it reads blocks before the restart, which restored nodes may lack.
A new error variant for interruptions would need a mapping in each caller, and a missing mapping was the second bug.
So payouts reuse `BatchInterrupted`, and `PayoutError::Stalled` is deleted.
