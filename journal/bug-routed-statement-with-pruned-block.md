# A pruned block failed a whole routed statement

**Found by.** A model that tested the API and the SDKs (api-3).

**How it showed.** A node without the shard answered `shard_unavailable`, even for the newest entry, and penalized the
honest replicas.

**Cause.** Blocks and chunks are pruned at different heights. An entry without a block cannot be verified, which counted
as an invalid reply.

**Fix.** The page ends before such an entry, and the next request gets the block's error with its gap. Credit details
below the retention window are likewise `not_retained`, and no longer awaited.

**Test.** `lists_routed_entries_up_to_a_pruned_block_and_then_names_the_gap`,
`calls_credit_details_below_the_retention_window_not_retained` in the gateway's `api` tests.

**Cost.** None.
