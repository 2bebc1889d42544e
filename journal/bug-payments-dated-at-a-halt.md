# Payments after an outage were dated at the halt

**Found by** a model that tested the core (core-6).

**Symptom.** If one replica survived a long outage, transfers executed while the others were `resuming`, with the time of the halt.

**Cause.** Only the admission of a new process refused them. Its gateway routed them on to the survivor, and producers and endorsers had no check.

**Fix.** While the chain time is over a minute behind the time that a validator trusts, it selects no transaction and endorses no chunk that
has one. Credits still apply.

**Test.** `transfer_that_a_surviving_replica_accepts_is_not_dated_at_the_halt` in the simulator.

**Cost.** The first block after a halt of over a minute has no transactions. The first version also
[stopped payments for good](bug-held-time-lost-halts.md) on a chain whose time was held.
