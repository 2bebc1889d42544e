# A replaced machine got an empty vote record, and signed again

**Found by** a model that tested the runbook's "A machine is lost" after a restart of the chain.

**Symptom.** Three of four validators were replaced from files that predated a restart. `validator join --rejoin` refused
the old trust file and advised `recovery join`, which wrote an empty vote record. The three finalized the same heights
again, and one balance was paid twice.

**Cause.** `join` concluded "has never voted" from two absences: the trust file lacked the restart, and so did `data/`.
A restored home has both.

**Fix.** The record needs positive evidence; `restart-vote-evidence.md` has the options. `validator join` now takes the later
of the bundle's and the restored trust file, so a replaced machine no longer needs `recovery join`.

**Test.** `a_restored_home_gets_no_empty_vote_record`, and the seeded `restart_sequences`.

**Cost.** A validator without `data/` that did not approve before the quorum was complete votes only after it has caught up.
If the chain needs it for its first block, the operators must propose a new restart.
