# A new archive did not backfill the past states that validators retained

- **Found by:** a model that tested the operator's tools (operator-8).
- **How it showed:** It had the chunks of those heights and listed no gap, but could not read their accounts.
- **Cause:** Its genesis snapshot counted as the base of all later heights, even beyond a gap of chunks.
- **Fix:** The backfill requests a snapshot for [each gap of states](bug-recovered-snapshot-deleted.md). A block
  authenticates a snapshot whose own chunk is missing.
- **Test:** `new_archive_fetches_the_states_that_validators_retain`.
- **Cost:** Snapshots arrive newest first, so some are downloaded and then pruned.
