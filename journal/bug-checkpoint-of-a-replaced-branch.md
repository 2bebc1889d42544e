# Running validators skipped to a checkpoint of the replaced branch

- **Found by:** a model that tested the recovery of a network (fourth-operator-1), and by one that fixed [a related bug](bug-higher-replaced-head-while-time-is-behind.md).
- **Symptom:** A validator that had kept its disk returned after the restored chain had continued. The others jumped to its head, and payments that they had confirmed reverted.
- **Cause:** A checkpoint needed only a valid commit. The check before it asks whether the own head is on the validators' chain, not whether the checkpoint descends from it.
- **Fix:** No node takes a checkpoint or an epoch end that is dated before its head. A third of stake with such blocks starts the check of the head instead. Times tell nothing
  while the chain time is behind or ahead, so after a reset a validator with an intact vote record takes a checkpoint only if a third of stake claims to be at least halfway there. The missed node
  also [stops serving its blocks](bug-missed-validator-keeps-replaced-head.md), which protects observers and new nodes.
- **Failed attempts:** Only voting validators refused such a checkpoint, so those that restarted beside the missed one took it. They then refused only those from before
  the reset, which missed a chain time that was ahead (fourth-branch-2).
- **Tests:** `skips_to_no_checkpoint_of_a_replaced_branch`, `observer_takes_no_epoch_end_that_is_older_than_its_head` and
  `checks_its_head_once_a_third_of_stake_shows_higher_blocks_that_are_older`, seen failing.
- **Cost:** After a reset, if over two-thirds of stake restart from disks that are over four snapshot intervals old, they may have to delete `data/` to follow the rest.
