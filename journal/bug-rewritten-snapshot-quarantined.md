# An intact snapshot was quarantined after a concurrent removal and write

Found by a model that repeated the test suites on a busy machine.

**Symptom.** `reports_no_corruption_when_a_snapshot_is_removed_during_a_load` failed in 1 of 12 runs, with one corrupt record.

**Cause.** After a failed read, the store quarantined the snapshot if its height was still listed. Another thread can remove
the snapshot and write it again in between, so the new and intact file was renamed.

**Fix.** The store counts its insertions. Under the write lock, it quarantines a snapshot only if there was none since the read began.

**Tests.** `keeps_a_snapshot_that_is_written_again_during_a_failed_read`, which forces that order and fails without the fix.

**Cost.** If any snapshot of the shard is written during the read of a corrupt one, only the next read or scrub quarantines it.
