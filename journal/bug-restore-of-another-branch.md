# A restore replaced finalized blocks by those of another branch

Found by a model that tested the backups (tools-1).

**Symptom.** After a disaster recovery, restoring a backup with the undone blocks to one validator overwrote its chain,
and all validators halted with `conflicting_commits`.

**Cause.** `restore` and `import` overwrote every record that differed, and compared only heights with the network. An
export with a corrupt last block continued on the other branch.

**Fix.** One comparison of the highest common block precedes every copy: the home with the backup or the source, and the
backup with the network.

**Tests.** `restore_and_import_replace_no_block_of_another_branch`, `export_extends_no_backup_with_another_branch`,
`resumes_below_a_lost_change_and_refuses_the_backup_of_the_replaced_branch`.

**Cost.** A restore without `--offline` waits up to a few seconds for a stopped network. Nothing can be compared for an
empty home while no node serves the block; `restore` then warns.

**Limit, without a test.** `restore --offline` into an empty home accepts a backup of a replaced branch. Both branches
have valid commits of the same keys, and the choice between them is recorded only in the blocks that the home lacks. Its
`genesis.epochs.json` contradicts only a backup that reaches the end of an epoch at which the branches differ.
