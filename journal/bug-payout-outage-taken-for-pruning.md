# A payout took an outage for pruned history

**Found by.** A model that tested the wallet (wallet-6).

**Symptom.** While the two replicas with the early history were paused, a named payout paid the rows of 0.2.0 again.

**Cause.** Any error with `missing_heights` ended the listing, also a retryable one, and half of the replicas sufficed.

**Fix.** [The rule for earlier payments](bug-payout-converted-reference.md) skips heights only with `--new-payments`, only after
the final `not_retained`, and continues below them. Every replica must answer.

**Test.** `check_renamed_payout` in `process/upgrade.rs`, with `Fault::Outage`.

**Cost.** On an upgraded chain, one silent replica blocks unpaid rows until it is replaced or left out with `--node`.
