# A paused replica made look-ups of old unused payment ids time out

- **Found by** a model that tested the clients (second-client-2).
- **Symptom.** With one of four replicas paused, no node answered a look-up of two or more pruned, unused ids within the
  SDKs' request timeout of 5 s. A payout without a journal makes such look-ups, so it failed or stalled.
- **Cause.** `find_shard_payments` asked every source for the transactions before it read the past payment sets. No source
  has an unused id, so the search always reached the silent replica, and waited 8 s for it.
- **Fix.** With an old id, the search stops before the silent sources, and the past sets follow. Silent sources are asked
  only if those sets prove no expiry. A skipped source counts as unconfirmed, so an undecided id gets a retryable error.
- **Test.** `proves_old_ids_expired_without_a_suspended_replica` in the gateway's `api` tests.
- **Cost.** A used id that only a silent source has is `unknown` in a response that proves another id expired, and takes a
  further request. A node still needs 2 s, once, to classify a replica as silent.
- **Failed attempt.** The first test began with a look-up of one id, whose 2 s timeout raced with that classification.
