# A uniformly slow network skipped a healthy proposer

**Found by** the simulator's seed 3, after genesis version 4 drew other duties. The test failed on 1 of 30 seeds, and on none in 0.3.0, which has the same ping code.

**Symptom.** With 200 ms added to every message, a quorum skipped a proposer that answered every ping.

**Cause.** A second ping within one round trip replaced the first, whose reply was then ignored. The peer counted as silent from the first ping
to the second reply, which exceeded the margin of 240 ms over the fastest peer.

**Fix.** A reply to the first unanswered ping counts when a voter decides whether a proposer is available. Routing still uses the longer time.

**Test.** `uniformly_slow_network_skips_no_proposer` in the simulator, with seed 3.

**Cost.** None.
