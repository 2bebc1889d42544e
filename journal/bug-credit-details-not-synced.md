# Credit details were not synced until their segment was full

- **Found by:** a model that tested disk faults, by reading.
- **How it showed:** A power loss dropped the details of up to 1,024 heights. They could be derived again only while the
  source shards retained their chunks.
- **Cause:** No code synced that log.
- **Fix:** Each step of the shard's backfill task syncs it, at least once per block interval, and so does a confirmation
  to a former replica.
- **Test:** `credit_details_are_durable_before_their_segment_is_full`.
- **Cost:** One more fsync per shard and block, for which no acknowledgement waits.
