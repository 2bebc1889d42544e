# A hold moves the chain time forward by a lead that was removed earlier

**Found by** a model that tested the chain time (runbook-5).

**Symptom.** A lead of 150 s had been removed. When the clocks later stepped by a day, the chain time jumped 120 s ahead. No release had this.

**Cause.** One reference served two purposes. It must never decrease to recognize corrected slow clocks, so it kept the old lead, which a held
proposer took for lost time.

**Fix.** A separate *held time* rises with the chain, and falls slowly toward an earlier network time. All validators have nearly the same one, so voters need no
margin above it, and one bound serves new and running processes. That bound is 15 s below the held time: at the held time itself, which follows the
chain, each faulty proposer could have added a second. The tester's script removes its lead by a pause, which [no longer does so](bug-slow-clocks-date-payments-at-halt.md);
the test waits for the schedule instead.

**First attempt.** The held time also rose with the network time. In generated seed 9762, only some validators saw a brief step of 33 s, and the
others then refused their proposals.

**Test.** `held_chain_time_does_not_return_to_a_lead_that_was_removed` in the simulator, seen failing.

**Cost.** None. A step back to a time that the process has accepted before is still no step.
