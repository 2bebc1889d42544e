# Rejected approvals paid once the account returned to their keys

Found by a model that tested the known limits.

- **Symptom.** After a signer was removed, `proposal submit` said `rejected`, and the owner paid by a transfer. After the signer was added again, the old file paid too.
- **Cause.** Approvals covered nothing that a key change advances. Every refusal by the current state was also reported as final.
- **Fix.** From version 6, [key generations](key-generations.md). On every version, a refusal that can end is `ProposalBlocked`, with the disposition `unknown`: other keys, a freeze, a closed recipient, a lost role or an earlier number. Too few approvals stay `rejected`, since those signatures can never execute alone.
- **Tests.** `keys_that_return_do_not_revive_approvals`, `key_change_revokes_queued_and_cosigned_approvals_for_ever` and `submits_a_proposal_under_the_current_keys_and_closures`, which now runs on version 5 and expects status 3. The simulator and the promise checker model the rule.
- **Cost.** An account that has rotated its key keeps an extension: about 8 bytes in each witness that opens it, and one allocation in memory.
