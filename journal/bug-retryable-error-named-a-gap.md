# A retryable error named heights to skip

**Found by.** A model that tested the wallet (the gateway's share of wallet-6).

**How it showed.** With the two complete replicas paused, `shard_unavailable` had `missing_heights` and the advice to
start after them. A payout took that for pruning.

**Cause.** The gap of any one replica was attached to every error.

**Fix.** Only `not_retained` has the field and the advice.

**Test.** `asks_former_replicas_and_waits_for_those_that_are_not_released` in the gateway's `api` tests.

**Cost.** `history_unavailable` names the heights only in its `detail`.
