# `verify` accepted a backup that had lost its epoch proofs

- **Found by:** a model that tested the backups (procedure-6).
- **Symptom:** `verify --genesis` succeeded, and a restore into a home without an epochs file failed.
- **Cause:** It used the proofs beside the given genesis.
- **Fix:** It also requires that the backup's own file reaches the epoch of its last block.
- **Failed attempt:** It checked only the epoch of the newest base. A restore verifies prefetched blocks before it learns their epoch (third-core-3).
- **Test:** `verification_needs_the_epoch_proofs_of_the_backup_itself`, seen failing.
- **Cost:** None.
