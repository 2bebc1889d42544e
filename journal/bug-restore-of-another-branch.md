# A restore replaced finalized blocks by those of another branch

Found by a model that tested the backups (tools-1).

**Symptom.** After a disaster recovery, restoring a backup with the undone blocks to one validator overwrote its chain,
and all validators halted with `conflicting_commits`.

**Cause.** `restore` and `import` overwrote every record that differed, and compared only heights with the network. An
export with a corrupt last block continued on the other branch.

**Fix.** One comparison of the highest common block precedes every copy: the home with the backup or the source, and the
backup with the network.

An empty home has nothing to compare with `--offline`, and its node then halted the network. A restore or an import that
raises the head now records that in `data/branch`. The node withholds its blocks until a quorum has shown no other block
at that height, and halts alone otherwise. It asks with a request that 0.3.0 answers. Restored validators answer each other
with no block, so a whole network's restore does not deadlock, and newer restored blocks still hold back an outdated quorum.

**Tests.** `restore_and_import_replace_no_block_of_another_branch`, `export_extends_no_backup_with_another_branch`,
`resumes_below_a_lost_change_and_refuses_the_backup_of_the_replaced_branch`,
`nodes_with_the_blocks_of_a_replaced_branch_stop_only_themselves`, and the protocol's `tests/branches.rs`.

**Cost.** A restore without `--offline` waits up to a few seconds for a stopped network. A restored node is not ready, and
serves no block to peers, while a third of stake is down.

**Open.** If every validator has pruned the backup's last block, the node continues from a checkpoint and keeps the replaced
history. Both branches have valid commits of the same keys, and the choice is recorded only in the pruned blocks. Refusing
such backups would forbid filling an archive from an old backup. Expected to fail:
`node_restored_from_a_replaced_branch_halts_although_every_validator_has_pruned_its_head`.
