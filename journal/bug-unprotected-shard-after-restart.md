# A shard that lost its disks soon after a restart of the chain did not return

**Found by** a model that tested the operator's tools.

**Symptom.** The replicas of one shard lost `data/` before its first certified snapshot of the new incarnation, and it stayed stalled.

**Cause.** The restart discards the certified snapshots, and `recovery join` wrote the state only into `data/`.

**Fix.** `join` also writes a validator's states into `opening/restart-ID/`, each with its summary, because an empty node has no block that names it.
A node without a snapshot starts from that copy, as after a genesis, and replays the endorsed chunks. The copies stay until every shard has a certified
snapshot. The head at the restart's height still lists the old ones, and no longer counts.

**Test.** `recovers_a_shard_that_loses_its_data_right_after_a_restart_of_the_chain`.

**Cost.** `join` loads and writes each state once more. If whole homes are lost, or the source chunks of credits that were still in flight at
the restart, the shard needs the backup.
