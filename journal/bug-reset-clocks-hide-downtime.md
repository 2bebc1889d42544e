# After a boot with reset clocks, the chain time stays behind by the whole outage

**Found by** a model that tested the chain time (runbook-2).

**Symptom.** All validators were down for 20 minutes, booted with clocks a year behind, and got the true time seconds later. The chain time
stayed 20 minutes behind, and payments executed.

**Cause.** A new process counted as having measured the time whenever the network time was not ahead of the head. It so gave up its claim of
a downtime, and held the chain time against the correction.

**Fix.** A process stays new while the chain time is over a minute ahead of the network time. Until the clocks are corrected, that looks like a chain
that is ahead, so payments execute in those seconds.

**Test.** `correction_of_clocks_that_a_restart_had_reset_makes_up_for_the_downtime` in the simulator, seen failing.

**Cost.** While a chain is ahead, restarted validators keep their one allowance of 31 minutes.
