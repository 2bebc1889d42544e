# A validator never backfilled blocks from an archive

**Found by** a model that tested the core.

**Symptom.** After its retention was removed, a validator fetched a shard's history from an allowed archive, but its blocks stayed missing.

**Cause.** The sources of blocks and checkpoints were only current and retired validators.

**Fix.** Observers share the retired validators' attempts. Each block is verified as before.

**Test.** `validator_backfills_the_blocks_and_checkpoints_that_only_an_observer_serves`.
