# `restore` refused a validator that a change had added

Found by a model that tested the backups (tools-2).

**Symptom.** Once the genesis validators were gone, every restore to an empty disk failed with `expected []`.

**Cause.** A validator's shards came from the genesis and from existing directories.

**Fix.** `restore` and `import` add the shards of the placement at their last height, and copy the chain to a node
without shards.

**Tests.** `restores_the_shard_of_an_added_validator_to_an_empty_disk`.

**Cost.** None.
