# Missing credit details made statements retryable forever

- **Found by:** models that tested history and disk faults on processes.
- **How it showed:** "The credit details have not arrived", without end: after two shards had recovered from lost disks, after an archive had
  joined a pruned network, and on an archive that was restored shard by shard and had every source chunk.
- **Cause:** A replica called all missing details within its retention late. Nobody checked whether their source existed, and a node
  asked only its peers for source batches, never its own store.
- **Fix:** The backfill derives details from stored source chunks. A replica calls them late only within 64 chunks' heights of its latest, where
  endorsers may supply them. Otherwise it states that it lacks them. The asking node then fetches the source chunks, and derives the details. The
  error is final only if every source of both has answered `not_retained`. No timeout decides.
- **Changed tests:** `stops_before_credits_whose_details_have_not_arrived` and `calls_credit_details_below_the_retention_window_not_retained` now
  get an answer from the source shard. They keep their assertions, and make that shard unavailable or pruned too.
- **Test:** `credit_details_follow_from_their_source_chunk_and_are_lost_with_it`, `derives_credit_details_from_the_stored_source_chunks`.
- **Cost:** A query for missing records is repeated once without details. During an upgrade, a 0.5.0 node that asks only upgraded replicas
  believes their `not_retained` for details that they could still derive.
