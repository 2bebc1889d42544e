# A snapshot that did not fit stopped the node, and so the chain

**Found by** a model that tested the fix in `bug-full-disk-stops-pruning.md`, which caused it for `disk_full` nodes.

**Symptom.** With a retention and 5.5 MiB free, both replicas of a shard exited at the same height with "No space left on device".

**Cause.** Nothing compared a snapshot with the free space, and a failed write poisons the store. A node above its reserve had the same flaw if its snapshot was larger.

**Options.** Continuing after the failed write lets the vote log fail meanwhile. The size of the previous snapshot is no bound, because accounts and payment
pages grow. Undoing the earlier fix would stop pruning again.

**Fix.** Before each record of a running node's own snapshot, the store checks that as much space stays free as the snapshot has taken, or 1 GiB. Otherwise it deletes
the partial file and logs a warning. Written payment pages stay, because the state now reads them, so they count against the next attempt. Otherwise each attempt could halve the space again.

**Tests.** `skipped_snapshots_leave_half_of_the_free_space_and_a_writable_store`, and `chain_continues_while_full_disks_with_a_retention_lack_the_space_for_a_snapshot`,
which has the assertions that `chain_continues_while_disks_are_full` made under a retention.

**Cost.** One `statvfs` for each record. A node without the space prunes nothing, and keeps new payment records in memory. Downloads of snapshots are not checked.
