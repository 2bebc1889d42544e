# The first proposer could date its block in 1970

**Found by** a model that tested faulty validators (byzantine-2).

**Symptom.** After a block 1 with timestamp 1,000 ms, every validator was `resuming` and refused transactions for 10 minutes.

**Cause.** The lower bound of a timestamp is its parent's, and the genesis has none.

**Fix.** A voter prevotes a new block 1 only if it is at most a minute behind the network time. That is no validity rule.

**Test.** `first_proposer_cannot_date_its_block_in_1970` in the simulator.

**Cost.** None.
