# An observer of a replaced branch halted all validators if the restore followed an outage

**Found by** a model that tested the fix in `bug-replaced-branch-halts-validators.md`.

**Cause.** That fix guessed that a new block is dated at least 5 s after the one that it replaces. Validators that are `resuming` hold back the time, so it can be dated earlier.

**Options.** Distrusting only observers keeps more detection, but one validator with an old header could then halt the chain, which is within the fault assumptions. Rounds do
not tell the branches apart either. The holder of the earlier block cannot halt at once, because it may be on the new branch.

**Fix.** A conflicting header before version 5 halts a node once validators with a third of stake have shown one, whatever its timestamp. An observer with such a block sends no proof.

**Cost.** It applies only to headers before version 5, and only to forks, which need over a third of faulty stake. A branch halts if a third of stake shows the other one. A side with less than that
halts alone, as after validators start from old disks. If the faulty validators hide both branches and neither honest side has a third, neither halts, whereas the earlier one did before.
Activating version 5 ends this.

**Fixed later.** A replaced head that is both higher and later than the new chain's: see `bug-higher-replaced-head-suspends-voting.md`.

**Tests.** `branch_that_a_restore_may_have_replaced_halts_a_validator_only_with_a_third_of_stake` and `observer_of_a_replaced_branch_halts_alone` now cover both orders of timestamps.
Two tests required a halt by one peer at version 4. The first lost that case, and the other became `asks_again_after_an_empty_answer` and `observer_of_version_5_sends_the_proof_of_a_conflict_to_all_validators`.
