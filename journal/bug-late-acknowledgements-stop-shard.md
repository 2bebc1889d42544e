# Acknowledgements that were always a block late stopped a shard

**Found by** a model that tested the ledger (ledger-2).

**Symptom.** With 0.8 s fsyncs on 3 of its 4 replicas, a shard stopped after 64 blocks, although all were current.

**Cause.** Only block `h + 1` can include an acknowledgement of block `h`, so those replicas confirmed no chunk. A learner's readiness had the same limit.

**Fix.** From version 4 on, a replica or learner whose record on the chain is outdated signs a confirmation for each shard, which any later block can include.
It counts for durability, against eviction, and as a learner's readiness.

**Failed attempt.** A limit on the age of a replica's confirmation. A replica that lagged by about that much confirmed too rarely, and was evicted.

**Tests.** `shard_runs_and_keeps_its_replicas_while_their_disks_are_a_block_late` and
`learner_whose_messages_are_always_late_replaces_a_stopped_replica` in the simulator, and the chain's tests of repair.

**Cost.** New fields in the block and the chain state, and a new peer message. Such a replica sends it to every validator about every 16 blocks. A block holds
at most 64, of 76 bytes and one Ed25519 verification each. A chain of version 3 keeps the bug until it activates version 4.
