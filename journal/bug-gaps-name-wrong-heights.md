# Around a gap, errors named the wrong heights, and retained ones were unreadable

- **Found by:** models that tested history, records and disk faults on processes.
- **How it showed:**
  - A shard's stream ended after height 41, and named 43 through 137. Nobody was told of height 42.
  - With an archive that lacked 89 to 1096, the statement of heights 8 to 68 named 8 through 1096, and the SDKs could prove nothing below the gap.
  - A statement of a retained time got `not_retained` for heights that it had not requested.
- **Cause:** Three callers each turned the gap of stored data into that of a listing, and the shard's only narrowed it. Every account page was
  anchored at the head. The search for a time took any missing block for a pruned prefix, and the SDK had a copy of it.
- **Fix:** `describe_gap` alone computes `missing_heights`, from the first undelivered height. Pages, locks and times use an
  [anchor below the gap](anchors-below-a-gap.md). `TimeSearch`, which nodes and SDKs share, searches on both sides of each gap.
- **Test:** `every_event_is_delivered_or_named_and_only_unprovable_heights_are_named` compares statements, proofs and streams of random
  chains with a model. Also `finds_and_proves_times_on_both_sides_of_a_gap`, `proves_the_locks_below_a_gap`,
  `watermark_replaces_the_inbox_exactly_if_it_is_above_the_page` and `finds_each_time_whose_two_blocks_are_retained_and_no_wrong_one`.
- **Cost:** A page next to a gap takes a second attempt and can need a replay. An SDK asks twice before it reports `not_retained`.
