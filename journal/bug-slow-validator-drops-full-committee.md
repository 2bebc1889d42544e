# With a third of stake stopped, one slow disk cost a shard half of its chunks

**Found by** a model that tested the protocol.

**Cause.** The slow validator counted as silent, so the counted members had no quorum of the full committee. The producer then fell back to a drawn committee
that had no quorum of reachable members either.

**Fix.** It takes the full committee if the reachable members have a quorum of that, and none of the drawn one. Under overload the late members are
reachable, so the drawn committee stays, and no further copies are sent.

**Result.** With syncs of 300 ms on processes, the longest stall fell from 12 blocks to 1, and the blocks without a chunk from 62 and 67 of 120 to 43 and 40.

**Open.** The rest are certificates that need the slow validator and arrive just after their block. The next block includes them, so each costs one chunk.
Only a longer wait of the proposer would avoid that, which would slow every shard. I did not try it.

**Tests.** `shard_keeps_its_chunks_without_a_third_of_stake_and_with_a_slow_endorser` has 60 of 60 chunks, and 39 without the fix. Its first versions passed without the fix,
because replicas with over an eighth of stake have drawn seats. Expected to fail: `shard_keeps_its_chunks_without_a_third_of_stake_and_with_a_late_endorser`.
