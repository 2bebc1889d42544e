# A shard that lost its disks before its first certified snapshot did not return

**Found by** a model that checked the promises under faults, with 17% of stake wiped at height 11 (Core 15).

**Symptom.** The shard stayed stalled, although under a third of stake was affected.

**Cause.** There were two. The opening state existed only in the replicas' `data/`, which the manual calls safe to delete. And endorsers
deleted the chunks below a snapshot whose cycle was merely running, so after 64 blocks even the bundle's opening state could not be replayed.

**Fix.** Endorsers keep every chunk, and validators every block, until the shard has a certified snapshot. A home keeps a copy of the opening
state in `opening/` until then, and a node whose store has no snapshot starts from it. If the homes are lost too, `validator join --rejoin`
installs it from the bundle.

**Tests.** `shard_without_a_certified_snapshot_recovers_from_its_opening_state` in the simulator, and
`recovers_a_shard_that_loses_its_data_before_its_first_certified_snapshot` on processes.

**Cost.** A second copy of each opening state, and the endorsed chunks of the first cycle. A home that an earlier release created has no
copy. On a chain that is upgraded from 0.1.0 or 0.2.0, those releases have already deleted the endorsed chunks, so the base of a
recovery is the backup that the upgrade steps require.
