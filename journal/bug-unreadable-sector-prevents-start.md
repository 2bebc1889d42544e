# One unreadable sector kept a node from starting

- **Found by:** a model that tested disk faults (disk-2).
- **How it showed:** Every start exited with an I/O error for an active segment, the newest snapshot or the vote record.
  A peer's request for an unreadable record also stopped a running node.
- **Cause:** Only the scrubber handled read errors.
- **Fix:** A read error makes a record absent, like a bad checksum. An unreadable segment is left unchanged, its
  readable records are listed, and it is scanned again at each pruning. A snapshot is
  [suspended](bug-unreadable-snapshot-quarantined.md). An unreadable vote record counts as corrupt. A missing permission
  still stops the node.
- **Test:** `opens_with_any_unreadable_byte_and_loses_nothing`,
  `loads_the_state_from_an_older_snapshot_if_the_newest_is_unreadable`.
- **Cost:** A segment that stays unreadable is never pruned, because its keys are unknown.
