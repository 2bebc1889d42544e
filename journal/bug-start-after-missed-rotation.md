# A validator that missed its rotation could not start without its old keys

Found by a model that followed the runbook (operator-16).

**Symptom.** A node had halted as a duplicate. After the rotation and the deletion of the old keys, it exited with "no
validator has network key".

**Cause.** A node found its id only by a key of the latest epoch that its home had saved.

**Fix.** `rotate-keys` records the id in `rotation-N/validator-id.json`. A node whose newest keys are in no known epoch
starts with them, and learns the epoch from its peers.

**Tests.** `rotates_the_keys_of_a_running_and_of_a_stopped_validator`.

**Cost.** One new file, which older releases ignore. Keys that 0.3.0 generated lack it, and need the published
`genesis.epochs.json` in that case.
