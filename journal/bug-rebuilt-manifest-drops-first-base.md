# A lost manifest and first checkpoint dropped a backup's oldest history

A lead of a model that tested the backups, reproduced in a test.

**Symptom.** A backup that did not start at the genesis lost `manifest.json` and the checkpoint of its first base. `export` and `verify`
succeeded, but the backup then started at its next base, although the earlier blocks, chunks and snapshots were intact.

**Cause.** The rebuild recognized a lost checkpoint only at the genesis, or if none was left.

**Fix.** A chunk between the oldest snapshots and the next checkpoint also shows it. The repair then writes that checkpoint again.

**Test.** `keeps_the_history_of_a_backup_without_its_manifest_and_first_checkpoint`.

**Cost.** None.
