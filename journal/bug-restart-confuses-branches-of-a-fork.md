# The restart commands took both branches of a fork for one

**Found by** a model that tested restarts after forks.

**Symptoms.** A second restart from the losing branch's backup replaced finalized blocks below its height without `--undo-above`.
`undone-ID.csv` lacked the losing branch's freezes, so a frozen account paid.

**Cause.** Both branches have one incarnation, and the commands compared only the lists of restarts.

**Fix.** `check_kept_block` compares the hash of the restart's block with that of a known restart of the same height, or with the home's block
below a higher one. `approve` also refuses if the home knows of the fork and lacks that block. `join` lists the operations above the
last block that the old data shares with the backup, or all retained ones. `approve` has no backup, so it leaves that list to `join`.

**Limit.** `accept` has no blocks, so it detects only equal heights. Refusing every lower restart there would also refuse the kept
branch's backup, and the approvers have checked already.

**Test.** `a_restart_after_a_fork_invalidates_the_losing_blocks_below_its_height`.
