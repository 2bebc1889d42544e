# One observer of a branch that 0.4.0 had replaced halted every validator

**Found by** a model that tested upgrades.

**Symptom.** After a disaster recovery under 0.4.0 and an upgrade, an old observer's disk halted all validators with `conflicting_commits`. A receipt of
that branch verified too.

**Cause.** Before version 5, both branches have valid commits of the same keys, and 0.5.0 had dropped the reports of such resets.

**Options.** Ignoring all conflicts before version 5 would end fork detection on those chains. The reports are gone from upgraded disks. But a
restore follows the blocks that it replaces, so the new block of a height has the later timestamp.

**First fix,** replaced in `bug-replaced-branch-with-later-timestamps.md`. A header before version 5 that is dated at least 5 s before the node's own conflicting one halts the node only once validators with a third
of stake have shown such headers. The holder of the earlier block still halts at once. An observer then sends no proof, which would halt validators of 0.5.0.

**Cost.** Before version 5, a real fork whose blocks are over 5 s apart can leave its later branch running, if the earlier one has under a third of
stake that reports it. That needs over a third of faulty stake.

**Open.** The receipt still verifies, and no offline fix is possible. Its verifier has the genesis, the epochs and the receipt, and all three are
byte for byte what they would be if that branch had been kept. Requiring a hash link from a later header would invalidate every receipt
that was saved before version 5.

**Tests.** `branch_that_a_restore_may_have_replaced_halts_a_validator_only_with_a_third_of_stake` and `observer_of_a_replaced_branch_halts_alone`. Expected to
fail: `header_that_a_restore_has_replaced_before_version_5_does_not_verify`.
