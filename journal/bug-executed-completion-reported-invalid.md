# An executed recovery of 0.5.0 became invalid with version 6

Found by a model that attacked the [requirement of key proofs](bug-recovery-completion-without-key-proofs.md).

- **Symptom.** After the activation, a repeated `proposal submit` of a completion that 0.5.0 had proposed and executed exited with 1: "key_proofs must have the proof of each new key".
- **Cause.** `Proposal::verify` applied the rule of the latest epoch before the look-up of the sequence number. An open file was `rejected` too, although its approvals do not cover the proofs, and execute once someone adds them.
- **Fix.** `verify` accepts a completion without proofs on every version. Creation and the check of the current state apply the epoch's rule, so an executed file reports its outcome, and an open one is `ProposalBlocked`.
- **Test.** `completion_without_key_proofs_is_never_rejected_after_the_activation_of_version_6`.
- **Cost.** None. Such a file can be approved under version 6, but is never sent without the proofs.
