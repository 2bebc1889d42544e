# With slow disks on its replicas, a shard lost half of its chunks

- **Found by:** a model that tested [the fix for chunks of replaced blocks](bug-chunk-outlasts-replaced-block.md) (second-core-4). No release had it.
- **How it showed:** With 350 ms for each sync on all four replicas of a shard, real nodes omitted every second chunk, and none before. At 1.5 s the
  shard stalled, where it had kept its rate.
- **Cause:** A producer builds on the applied state, which waited for the running write, the block and the vote record.
- **Failed attempt:** Reporting the block's sync before the record's. At 300 ms, 10 or 11 of 20 simulated blocks had the chunk, with and without it.
- **Fix:** A replica applies a chunk at once, on a lane that waits for no sync, and *stages* its records: the logs list and serve them from memory.
  Only the writes of chunks, credit details, roots and snapshots wait for the block's sync. The index does not wait, so that answers do not
  either, and a start deletes its segments that are ahead of the stored chunks.
- **Rejected:** Keeping the unwritten chunks in the replica. The state would be ahead of the logs, which each reader would take for missing history.
- **Tests:** `shard_keeps_its_chunks_while_each_sync_of_its_replicas_is_slow`, which was an expected failure,
  `replica_stores_no_record_or_snapshot_while_its_block_writes_lag`,
  `replica_recovers_from_a_block_write_that_outlasts_its_limit_of_staged_chunks`, `serves_staged_records_and_writes_only_the_requested_ones` and
  `deletes_a_segment_that_is_ahead_of_the_stored_chunks`. With the tester's script, all 22 blocks had the chunk, at 350 ms and at 1.5 s.
- **Cost:** One more thread. A replica stops applying once 32 chunks of a shard are not on disk, and holds at most 95 in memory. A crash can cost the
  rebuild of one more index segment.
