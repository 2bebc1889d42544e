# Two interruptions of a first export made every later one fail

Found by a model that tested the backups (operator-1).

**Symptom.** Every export exited with `manifest.json: No such file or directory`.

**Cause.** Each interrupted run left one block, and several blocks without a checkpoint counted as a backup that had
lost its manifest and checkpoints.

**Fix.** Without a manifest or checkpoint, a store is a backup if every shard has a snapshot and blocks follow it. The
repair then writes the checkpoint. Any other store starts anew, and nothing is deleted.

**Tests.** `creates_a_backup_after_several_interrupted_downloads_of_its_first_state`.

**Cost.** None.
