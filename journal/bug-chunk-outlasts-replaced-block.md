# After a recovery, a surviving replica reports a replaced payment as credited

- **Found by:** a model that tested the runbook (runbook-6).
- **How it showed:** Two validators had written chunks whose blocks were not on their disks when all nodes died, and the others lost `data/`.
  The recovery replaced those blocks. The survivors called a valid chunk invalid, and after a restart answered `credited` for a payment that never executed.
- **Cause:** Chunks and blocks were written on separate lanes in any order, and nothing compared a stored chunk with the block that later filled its height.
- **Fix:** A replica writes a chunk, its credit details and its snapshot only once its block is synced. A disk that has the chunk thus has the block, which the recovery keeps.
- **Rejected:** Discarding the chunks above the head at a start. The head also falls after a read error, so that could delete the last copy, and
  the logs cannot truncate. Comparing later misses a node that skips those heights by a checkpoint.
- **Limit:** A survivor whose synced last block is corrupted in the same disaster has lost data too. The runbook treats it as a lost disk.
- **Test:** `replica_stores_no_chunk_before_its_block`, seen failing. The tester's script passes.
- **Cost:** The sync of a chunk, and so the replica's acknowledgement, follows that of the block. At first the state waited too, and
  [slow disks cost chunks](bug-slow-syncs-cost-chunks.md).
