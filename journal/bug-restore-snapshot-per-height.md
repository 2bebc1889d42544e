# With a short retention, `restore` wrote a snapshot for each height

Found by a model that tested the backups (operator-14).

**Symptom.** A shard of 1.2 MB took 61 MB after a restore with `retention_blocks = 1`.

**Cause.** Snapshots were written at half the retention over the whole copied range.

**Fix.** They start at the retention window, and an unchanged state is written once.

**Tests.** `writes_no_snapshot_below_the_retention_window`.

**Cost.** None.
