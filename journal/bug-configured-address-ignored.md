# Moving all validators at once halted the chain

Found by a model that followed the runbook (operator-7).

**Symptom.** After all validators had moved and `validator_addresses` was edited everywhere, each node dialed only
addresses that had been announced earlier.

**Cause.** An announced address always replaced the configured one, and new records travel only over existing
connections.

**Fix.** A peer has a list of addresses, which failed dials try in turn.

**Tests.** `dials_the_next_address_after_a_failure`.

**Cost.** While a peer with two different addresses is down, each is dialed half as often.
