# One unreadable sector kept a shard's pruned history retryable

- **Found by:** a model that retested the storage fixes (recheck-store-6).
- **How it showed:** A replica started with a lasting read error in its open chunk segment. Every node then answered
  `history_unavailable` instead of `not_retained` for that shard's pruned heights.
- **Cause:** The keys of such a segment are unknown, so it could hide any height, and it is never pruned.
- **Fix:** Once a caught-up node's scan finds its retention window complete, the segment has nothing that the node both
  retains and lacks, and no longer counts. Neither does an unreadable record below that window. The file stays.
- **Rejected:** Bounding the segment's keys by its readable records. A backfill segment holds any older heights, and a wrong
  bound would give a final answer for history that exists.
- **Test:** `segment_that_is_unreadable_at_the_opening_hides_nothing_once_its_keys_are_unneeded`,
  `unreadable_open_segment_hides_nothing_once_the_window_is_complete`.
- **Cost:** After each start, pruned history is retryable until the first complete scan.
