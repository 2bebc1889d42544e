# A power loss in a first export made every later one fail

Found by a model that tested disk faults (disk-1).

**Symptom.** The store had its blocks, an empty checkpoint log and no manifest, and every export exited with an error.

**Cause.** The checkpoint of a base was synced only after the blocks that follow it.

**Fix.** A base is synced when it is written. Such a store of an earlier release is
[rebuilt](bug-interrupted-first-export.md).

**Tests.** `keeps_the_history_of_a_backup_without_its_manifest_and_checkpoints`.

**Cost.** One sync for each base.
