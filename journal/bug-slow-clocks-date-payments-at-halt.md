# While the clocks are slow, payments after a halt are dated at the halt

**Found by** a model that tested the chain time (runbook-4).

**Symptom.** All clocks stepped back by two hours, and the chain then halted for 100 s. A transfer executed with the chain time 108 s behind.

**Cause.** A step backward was trusted at once, because it looks like the correction of a chain that is ahead.

**Fix.** The two cases cannot be told apart, but making up for a halt worsens neither. The [held time](bug-hold-restores-removed-lead.md) follows an earlier
network time only at the 2% by which the schedule removes a lead, and it is a lower bound for every proposal.

**Test.** `chain_time_makes_up_for_a_halt_while_the_clocks_are_slow` in the simulator, seen failing.

**Cost.** A halt without a restart no longer removes a lead of over 30 s. Clocks that stay slow still draw the chain time back by 72 s an hour.
