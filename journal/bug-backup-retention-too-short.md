# `--retention-blocks N` left 0 to N usable blocks

Found by a model that tested the backups (operator-9).

**Symptom.** Just after a new base, `verify` and `restore` covered one height.

**Cause.** The new base became the first one, and the previous base's snapshots were deleted.

**Fix.** The previous base becomes the first. A reader whose heights an export deletes starts again.

**Tests.** `retention_keeps_between_one_and_two_periods_usable`,
`readers_start_again_if_an_export_deletes_their_heights`.

**Cost.** A second snapshot of each shard.
