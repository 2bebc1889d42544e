# After a change, an observer on a replaced branch never halts

- **Found by:** a model that tested the restore of a whole network (second-store-3).
- **How it showed:** The restore missed a stopped observer. It started far behind, after a later change, and followed the new chain with its replaced
  blocks and chunks. It answered `credited` for a transaction that the chain calls `expired`.
- **Cause:** Validators compare no head of an ended epoch, and the observer skipped to a checkpoint without linking it to its own head.
- **Fix:** Before a node with blocks takes a checkpoint, it runs the check of a restored head (`recovery/restore_check.rs`), which asks all validators for
  their block at that height. It also does if [a third of stake contradicts its head](bug-lost-change-hides-replaced-branch.md). If it halts it stores
  nothing, so it halts again after a restart.
- **First attempt:** The node fetched the hash links from the checkpoint to its head. That repeated the logic of the restore check, and one sender that had
  pruned the path, or an empty answer to the backfill, let the checkpoint pass.
- **Limit:** See [pruned heads](bug-restore-of-another-branch.md). Refusing every checkpoint that cannot be compared would strand each node that was down for
  longer than the others' retention.
- **Test:** `skips_to_a_checkpoint_only_once_the_validators_have_confirmed_its_head`, and the tester's script.
- **Cost:** One block from each validator and a second download of the checkpoint. Unless a quorum has the head's block, two further block intervals.
