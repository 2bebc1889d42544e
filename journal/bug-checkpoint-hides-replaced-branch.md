# After a change, an observer on a replaced branch never halts

- **Found by:** a model that tested the restore of a whole network (second-store-3).
- **How it showed:** The restore missed a stopped observer. It started far behind, after a later change, and followed the new chain with its replaced
  blocks and chunks. It answered `credited` for a transaction that the chain calls `expired`.
- **Cause:** Validators compare no head of an ended epoch, and the observer skipped to a checkpoint without linking it to its own head.
- **Fix:** Before a node with blocks takes a checkpoint, it fetches the hash links from there to its head. If they name another block, it halts and stores
  nothing, so it halts again after a restart.
- **Limit:** If the sender has pruned a block of that path, or three requests get no answer, the checkpoint is accepted. Refusing it would strand every node
  that was down for longer than the others' retention.
- **Test:** `skips_to_a_checkpoint_only_if_no_link_shows_that_its_head_was_replaced`, seen failing. The tester's script passes.
- **Cost:** One to three round trips before a checkpoint, with up to 32 blocks each.
