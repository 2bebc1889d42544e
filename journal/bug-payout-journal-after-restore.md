# A journal reported payments that a restore had undone

**Found by.** A model that reproduced the known bugs (known-3).

**Symptom.** After a restore, both programs said "already paid" with exit status 0. A refused run left results that said
`credited`.

**Cause.** A pruned block of the journal passed as the same chain, the credits in journals of 0.1.0 and 0.2.0 were never checked,
and only a finished run wrote the results.

**Fix.** The journal's block must be verified. Credits that no such block covers are proved in each run. A run removes the
previous results once it has the journal.

**Test.** `complete_journal_does_not_replace_the_chain`, `refuses_a_journal_whose_payments_a_restore_has_undone`;
`test_continues_a_journal_with_payment_ids` in Python.

**Cost.** A finished payout whose history is pruned is refused without an archive, instead of being reported as paid.
