# With a third of stake stopped, one slow disk cost a shard half of its chunks

**Found by** a model that tested the protocol.

**Cause.** The slow validator counted as silent, so the counted members had no quorum of the full committee. The producer then fell back to a drawn committee
that had no quorum of reachable members either.

**Fix.** It takes the full committee if the reachable members have a quorum of that, and none of the drawn one. Under overload the late members are
reachable, so the drawn committee stays, and no further copies are sent.

**Test.** `shard_keeps_its_chunks_without_a_third_of_stake_and_with_a_slow_endorser`.
