# During a hold, restarted validators refuse the proposals of a validator with a later reference

**Found by** a model that tested the chain time (runbook-3).

**Symptom.** One validator's reference was 50 s after the others'. After half of the validators restarted during a hold, none of its proposals became final.
No release had this.

**Cause.** A new process accepted only what its peers had measured, without the margin by which a proposer's time may exceed that.

**Fix.** It accepts 30 s more. Measured claims do not follow the chain, so this does not add up.

**Test.** `restarted_validators_follow_a_proposer_whose_reference_is_later` in the simulator, seen failing.

**Cost.** None.
