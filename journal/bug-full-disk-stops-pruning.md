# A full disk stopped its own pruning

**Found by** a model that tested disk faults.

**Symptom.** A `disk_full` replica deleted no history despite its retention. If all replicas of a shard were full, every validator kept all blocks.
A full validator could also download a further shard as a learner.

**Cause.** Pruning keeps the chunks after a snapshot and the blocks after a certified one, and a full node wrote neither kind.

**Fix.** With a retention, a full node writes the snapshots that pruning keeps as bases, one for each half of the window or 16 intervals. It writes a cycle's
snapshot once the certified one is below the window. Without a retention it still writes none. A full learner downloads nothing and announces no readiness,
so it forfeits its turn. Deleting chunks without a snapshot was the alternative, but a restart of such a replica could then not rebuild its state.

**Tests.** `history_is_pruned_while_all_replicas_of_a_shard_have_full_disks` and `learner_with_a_full_disk_stores_no_state_and_replaces_no_replica`.
`chain_continues_while_disks_are_full` required the bug, namely no snapshot under a retention. It now runs without one, with the same assertions.

**Cost.** Pruning needs the space for those snapshots. The first version did not check it: see `bug-snapshot-fills-full-disk.md`. Full holders still store no slices.
