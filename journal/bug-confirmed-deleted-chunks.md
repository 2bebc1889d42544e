# A returning replica confirmed chunks that it had deleted

- **Found by:** a model that tested the repair of shards (shards-1).
- **How it showed:** A validator that got a shard back never backfilled its earlier chunks, listed no gap, and confirmed
  them to former replicas, which deleted the last copy.
- **Cause:** The cache of covered heights lived as long as the process, and no deletion reached it.
- **Fix:** A log records the bounds of the keys that it deletes, and the cache drops them before each use. A former
  replica also [checks a sample](bug-unproved-history-confirmation.md), which protects it from replicas of 0.3.0.
- **Rejected:** Clearing the whole cache at each deletion. With a retention, every omission of the window would be read
  again and again.
- **Test:** `lists_deleted_chunks_and_their_states_as_missing`,
  `validator_that_gets_a_deleted_shard_back_backfills_all_of_it`.
- **Cost:** None.
