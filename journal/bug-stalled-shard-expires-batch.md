# A stalled shard made a Python batch drop other transfers

Found by a model that tested the clients (client-1).

- **Symptom.** In one `submit_attempts`, transfers between healthy shards expired without being sent.
- **Cause.** Six groups ran at once across all shards, and each kept its turn until its last attempt was final.
- **Fix.** The limit applies to each shard, and counts only the attempts that are unsent or in a mempool. Rust's batch has one
  sender and signs each entry when its turn comes, so nothing expires unsent there.
- **Test.** `test_attempts_that_wait_for_a_stalled_shard_delay_no_others`.
- **Cost.** A batch has requests to all its shards at once.
