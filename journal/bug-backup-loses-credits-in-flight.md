# A verified backup restored a shard that stayed stalled

Found by a model that tested the backups (operator-5).

**Symptom.** After the restore of a backup with `--retention-blocks` or `--skip-history`, a stalled shard never applied
the credits in its inbox.

**Cause.** A node serves a batch only from its source chunk. The backup had old batches only in its checkpoint record,
which a restore did not store, and pruned or never downloaded their chunks.

**Fix.** A base includes the source chunks of all unapplied batches, to any destination, with their blocks. Pruning
keeps them, the repair fetches them, `verify` requires those of the last height, and `restore` copies them whatever the
retention.

**Tests.** `restores_the_source_chunks_of_credits_that_are_older_than_the_backup`,
`neither_verifies_nor_restores_without_a_pending_chunk_until_export_repairs_it`,
`credits_in_flight_to_a_stalled_shard_survive_a_backup_with_a_retention`,
`every_transfer_is_credited_once_after_the_restore_of_a_damaged_backup`.

**Earlier backups** have such batches only in the record of their base. `restore` writes those to `*.batch` files, from
which a node serves them (`restores_the_batches_of_a_lost_pending_chunk_from_the_base`,
`serves_a_restored_batch_without_its_chunk`). An earlier backup of some shards never had the batches to the others, and
fails `verify` until an export has repaired it.

**Cost.** Backup version 3.
