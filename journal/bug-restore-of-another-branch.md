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

**Found later by a model that read the fix.**

| Fault | Fix | Test |
|---|---|---|
| A corrupt or unreadable `data/branch` read as empty, so the node skipped the check | It counts as a restore | `corrupt_or_unreadable_record_counts_as_a_restore` |
| An empty answer to the backfill counted as a validator's final answer, and a quorum of empty answers ended the check before an archive's block arrived | That validator is asked again, and other answers get two block intervals | `asks_again_after_an_empty_answer_and_believes_the_later_block` |
| If every validator had pruned the backup's last block, the node kept the replaced history | The [reset report](bug-gateway-ahead-of-backup.md) has the hash of the first block after the reset, which the node compares instead | `node_restored_from_a_replaced_branch_halts_although_every_validator_has_pruned_its_head` |
| A node that had pruned its own block of that height too kept the replaced history | It halts if its head is above the reset and dated before it, unless it knows that its branch has followed the reset. A backup of only empty blocks from a chain time that was behind is refused too | `node_without_the_first_replaced_block_halts_although_every_validator_has_pruned_its_head` |

**Open.** That rule also reveals the branch of an earlier recovery, unless it ends at or below the latest reset. No fix is possible for that rest. A list of all
resets is lost when a whole network starts from empty disks, and 0.3.0 recorded none. A backup with a retention holds no hash of that node's heights, and both
branches have valid commits of the same keys. The node then receives exactly what it would if it had merely been down. Refusing both would strand an archive with the
only copy of old history, and forbid filling one from an old backup. Expected to fail: `node_restored_from_the_branch_of_an_earlier_recovery_halts`.
