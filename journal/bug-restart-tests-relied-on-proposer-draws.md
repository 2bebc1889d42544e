# Two restart tests relied on the draw of proposers

CI found both after protocol version 6 had changed the genesis hash, and with it every draw. The product is unchanged.

## `running_minority_gives_up_a_lead_that_the_restarted_validators_refuse`

**Symptom.** On seed 5, one of seeds 1 to 32, the 11th block after the halt was final in round 1. Version 5 passed seeds 1 to 16.

**Cause.** A validator gives up its held time after 8 lagging blocks. As in 0.5.0, it counts neither the first block after the halt nor one that follows its parent within half an interval.
The test allowed 10 blocks, which covers one such quick block. On seed 5, two heights needed round 2, and quick blocks followed after 485 and 276 ms. The provisional time measurement was a wrong guess.

**Change.** The test delays precommits by 550 ms, so that every block counts, and allows 9 blocks instead of 10. `running_minority_gives_up_a_lead_while_blocks_catch_up_with_the_schedule` keeps the
undelayed run, and allows the first block and 8 with a gap of at least 550 ms, which can exceed 10 blocks in all. Both then require 40 blocks in round 0, as before.

## `resumed_validators_vote_in_a_round_that_started_after_their_restart`

**Symptom.** The block was final one round later than expected on seeds 2, 3 and 8 of 1 to 16, and under version 5 on seed 14.

**Cause.** On seeds 2 and 3, which were traced, the validators resumed just as round 3 timed out. They prevoted in it, but too late. A restarted proposer shortens a round, so the draw decided how much of it remained.

**Change.** The restarted validators propose none of rounds 0 to 3, and the timeout votes of round 3 are dropped. The test asserts that this round starts before they resume, and that it finalizes the block.

## Check

All three tests pass on seeds 1 to 32. They fail on all of those seeds if validators never give up the held time, or always abstain from the round in which they resume.
