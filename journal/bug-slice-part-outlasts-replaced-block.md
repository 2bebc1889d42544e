# A holder signed for a snapshot of which it stored a replaced part

- **Found by:** a model that tested [the staged writes](bug-slow-syncs-cost-chunks.md) (third-core-4).
- **Symptom:** After a recovery from lost disks, a survivor counted a part of the replaced branch for the new branch's snapshot at the same height.
- **Cause:** It wrote slice parts before their block was on its disk, and a download takes every stored part as present.
- **Fix:** A slice's jobs wait for the sync of the snapshot's block, like the writes of a replica.
- **Test:** `holder_stores_no_slice_part_while_its_block_writes_lag` in the simulator, seen failing.
- **Cost:** A holder whose block writes lag by over two blocks signs that much later.
