# A lost manifest and one lost snapshot dropped a backup's oldest history

- **Found by:** a model that tested the backups (procedure-5).
- **Symptom:** `verify` and `export` succeeded, but the backup started at its second base.
- **Cause:** The rebuild took the latest of the shards' oldest snapshots for the first base, since that of a stalled shard is older.
- **Fix:** A snapshot belongs to the first base only if no shard has a chunk between its own oldest snapshot and that one. If all first snapshots are lost, the backup looks like one that a retention has shortened.
- **Test:** `keeps_the_history_of_a_backup_without_its_manifest_and_one_first_snapshot`, seen failing.
- **Cost:** None.
