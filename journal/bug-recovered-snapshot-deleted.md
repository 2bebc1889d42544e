# Restoring an older backup deleted the snapshot from which a shard had recovered

- **Found by:** a model that tested the recovery of shards (shards-5).
- **How it showed:** All replicas backfilled the restored snapshot, deleted the only one above the gap of chunks, and
  listed no missing state.
- **Cause:** Pruning and the status both assumed that chunks lead from each snapshot to the next.
- **Fix:** `ShardStore::list_state_gaps` derives the unreadable states from the snapshots and the gaps of chunks, for
  the status and the backfill. Pruning keeps each snapshot that a gap separates from the preceding one.
- **Test:** `older_snapshot_does_not_displace_the_one_from_which_a_shard_recovered`.
- **Cost:** One more snapshot for each gap.
