# A restored network continued from a survivor's blocks without their chunks

- **Found by:** a model that tested the operator's tools (fourth-operator-4).
- **How it showed:** Five restored validators fetched the later blocks of a sixth that had kept its disk. After the second `unsafe-reset-votes`, the shard that the
  survivor did not store never ran again, although the backup was intact.
- **Cause:** The procedure required only equal heads. Its tests had four validators, of which each endorses every chunk.
- **Fix:** A further reset refuses a replica whose shard ends before its blocks, and the runbook checks that first. The chain has not continued then, so a new restore loses nothing more.
- **Limit:** The first reset of an emptied home makes no such check. Nothing there shows whether a backup exists, and the other shards may still be worth running.
- **Test:** `second_reset_refuses_blocks_whose_chunks_the_replica_lacks`, seen failing.
- **Cost:** The operator may have to let a replica catch up before that reset.
