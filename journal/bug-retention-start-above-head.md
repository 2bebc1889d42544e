# `retention_start_height` above the head deleted all history

- **Found by:** a model that tried the manual, and reproduced by another (known-1).
- **How it showed:** With a Unix time as the value, every validator deleted its closed segments within 100 blocks,
  without a log line.
- **Cause:** The value was clamped to the head.
- **Fix:** A node with a non-empty store refuses to start. On an empty store, the value has no effect while it is above
  the head. Each deleted segment of history is logged.
- **Test:** `refuses_a_retention_start_above_the_head_of_a_non_empty_store`,
  `keeps_all_history_until_a_retention_is_set`.
- **Cost:** A node that was stopped below that height must catch up without the setting.
