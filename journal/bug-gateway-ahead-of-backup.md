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

**Cost.** The file `data/branch`. A validator that was not reset, or has lost its disk since, still halts on a late gateway's block:
`validator_without_a_reset_record_ignores_the_block_of_a_replaced_branch` is expected to fail. A model that tested this fix showed it on real
nodes (second-store-4): two of four validators had replaced their disks, and the chain stopped.
