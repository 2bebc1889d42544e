# `restore` failed on an empty chunk that `verify` accepted

Found by a model that tested the backups (operator-10).

**Symptom.** With one corrupt empty chunk, `verify` exited with 0, and `restore` with 1 before it had copied the older
history.

**Cause.** `verify` derives an empty chunk from its block, and `restore` read it.

**Fix.** Both read the retention window through the same stream. After a corrupt record, `restore` also copies the
records on its other side.

**Tests.** `restores_a_backup_with_a_corrupt_empty_chunk_that_verify_accepts`,
`restores_all_records_around_a_lost_one_and_names_it_for_its_own_shard`.

**Cost.** None.
