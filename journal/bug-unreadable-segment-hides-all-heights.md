# One unreadable sector keeps a shard's pruned history retryable (open)

- **Found by:** a model that retested the storage fixes (recheck-store-6).
- **How it shows:** A replica starts with a lasting read error in its open chunk segment. Every node then answers
  `history_unavailable` instead of `not_retained` for that shard's pruned heights.
- **Cause:** The keys of such a segment are unknown, so it may hide any height, and it is never pruned.
- **Not fixed:** No attempt was made. A backfill segment holds any older heights, so its readable records do not bound
  its keys, and a wrong bound would give a final answer for history that exists.
- **Workaround (untested):** Once `/v1/status` lists no gap, stop that node and move the segment that its log names out of `data/`.
- **Test:** `segment_that_is_unreadable_at_the_opening_hides_nothing_once_its_keys_are_unneeded`, expected to fail.
