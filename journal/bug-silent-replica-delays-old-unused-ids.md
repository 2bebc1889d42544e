# A paused replica made look-ups of old unused payment ids time out

- **Found by** a model that tested the clients (second-client-2).
- **Symptom.** With one of four replicas paused, no node answered a look-up of two or more pruned, unused ids within the
  SDKs' request timeout of 5 s. A payout without a journal makes such look-ups, so it failed or stalled.
- **Cause.** `find_shard_payments` asked every source for the transactions before it read the past payment sets. No source
  has an unused id, so the search always reached the silent replica, and waited 8 s for it.
- **First fix.** The past sets were read before the silent sources. A look-up in which they proved no expiry still timed out, and so did
  every other search for history that no running node has, such as a statement's past state.
- **Fix.** A search for history treats a peer that answers no ping as disconnected, so it ends at once with a retryable error. A peer
  that answers its pings within 8 s is still asked, last. That replaces the first fix.
- **Tests.** `proves_old_ids_expired_without_a_suspended_replica`, `fails_retryably_without_waiting_for_a_suspended_replica` and
  `waits_for_the_only_replica_even_if_it_answers_every_ping_late` in the gateway's `api` tests.
- **Cost.** History that only a silent peer has fails retryably until that peer has answered a ping. A node still needs 2 s, once, to
  classify a replica as silent.
- **Failed attempt.** The first test began with a look-up of one id, whose 2 s timeout raced with that classification.
