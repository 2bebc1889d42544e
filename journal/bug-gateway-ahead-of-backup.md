# A gateway that was ahead of the backup kept a restored chain halted

Found by a model that tested the backups (tools-6).

**Symptom.** All validators stayed in `syncing_blocks`, and the export from the gateway that the runbook advised failed.

**Cause.** No validator votes while a peer proves a higher block, and no procedure covered observers. Blocks without
their chunks cannot be continued.

**Fix.** A validator records the height that it cannot fetch, and a second `unsafe-reset-votes` names those blocks and gives
them up. The command also records its time. Once the chain has continued, a conflicting block that is dated before the reset
halts only its holder, so a gateway that starts late no longer halts every node. A branch that has run since the reset has
later blocks, and still halts all.

**Why not without an operator.** A validator cannot tell chunks that exist nowhere from those on a stopped archive or in a
newer backup. Giving up the blocks by a timeout, or in the first reset, would revert final transfers that can be recovered.

**Tests.** `nodes_with_the_blocks_of_a_replaced_branch_stop_only_themselves`,
`conflict_after_a_reset_halts_only_the_holder_of_a_block_from_before_it`,
`reset_validator_waits_for_a_higher_block_unless_it_is_given_up_or_cannot_follow_the_head`.

**Cost.** The file `data/branch`.

## Validators without a record of the reset

Found by a model that tested this fix (second-store-4): two of four validators had replaced their disks since, halted on the late
gateway's block, and so stopped the chain. Added validators and those that had kept their disks had no record either.

**Fix.** Validators report their reset in answer to each check, and a node stores what a third of stake reports while it has the same head
(`recovery/reset_reports.rs`). Less stake cannot replace a block. The node caps the reported time at its own start, so stake that lies about a
reset cannot excuse a fork that happens while the node runs.

**Rejected.** Ignoring every conflicting block that is older than the own branch needs no record, but an outdated quorum that forks the
chain by accident looks the same, and must halt all (`every_node_halts_once_two_branches_meet`).

**Tests.** `validator_without_a_reset_record_ignores_the_block_of_a_replaced_branch`, `adopts_no_reset_from_validators_of_another_branch`,
`false_reset_excuses_no_fork_that_happens_while_the_validator_runs`, and the tester's script.

**Cost.** After a reset, a message of 83 bytes with each check, which 0.3.0 drops. A validator is exposed until it has checked with a third of
stake: a few blocks in a small network, and about 1,000 among 800 validators (computed).
