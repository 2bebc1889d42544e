# Pruned history stayed retryable after a removal

**Found by.** A model that tested changes of the validator set (epochs-6).

**How it showed.** After a removal without a successor, pruned history gave `history_unavailable` for good.

**Cause.** The released validator stayed in the placement, and counted as an unavailable replica.

**Fix.** Released validators are not in [the list of sources](bug-former-replicas-not-asked.md).

**Test.** `asks_former_replicas_and_waits_for_those_that_are_not_released` in the gateway's `api` tests.

**Cost.** None.
