# An index segment of replaced chunks survived a restore

- **Found by:** a model that tested [the staged writes](bug-slow-syncs-cost-chunks.md) (third-core-1).
- **Symptom:** After a network's restore, an observer that was then updated from a backup called a credited transfer `expired`.
- **Cause:** The index does not wait for a block's sync, so a start deletes the segments above the last stored chunk. `restore` and `import`
  raised that height before the next start.
- **Fix:** Both apply the same rule before they write. A hash in each segment would have changed the format, and waiting for the sync would delay every status.
- **Test:** `restore_and_import_first_delete_the_index_segments_that_are_ahead_of_the_chunks`, and `deletes_a_segment_that_is_ahead_of_the_stored_chunks` for the rule.
- **Missed at first:** The index of a shard whose directory was gone, which `restore` opens later. `restores_the_shard_of_an_added_validator_to_an_empty_disk` was seen failing.
- **Cost:** None.
