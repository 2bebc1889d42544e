# A payout's lock executed, and the payout could never run

**Found by.** A model that tested the wallet (wallet-5).

**Symptom.** A sender with 2^63 - 1 minor units could cover the lock's transfer to itself. The run then took that debit for a row.

**Cause.** The lock relied on an amount that is a valid balance.

**Fix.** The lock goes to an account that cannot be opened, and a lock id never counts as a row's.

**Rejected.** An amount of 2^63, which the Python SDK of 0.3.0 cannot decode.

**Test.** `lock_goes_to_an_account_that_cannot_be_opened`.

**Cost.** The lock's event has another recipient, and the reason `unknown_recipient`.
