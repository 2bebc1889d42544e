# Resumed validators ended an honest proposer's round

**Found by** the simulator's seeds 4769 and 7192 (Core 13).

**Symptom.** Validators that resumed from their vote logs after a halt cast only timeout votes in a round with an honest proposal.

**Cause.** They abstained from the round in progress when they resumed, in case an old disk hid a vote in it. But they wait 7 s for observers,
and Byzantine timeout votes can start several rounds in that time.

**Fix.** They abstain only from the round that their peers had reached 1 or 3 s after a quorum reported the halt.

**Test.** `resumed_validators_vote_in_a_round_that_started_after_their_restart` in the simulator.

**Cost.** A validator with an old disk can sign twice in a round that only its slowest peers reveal. An undetected rollback already counts as faulty stake.
