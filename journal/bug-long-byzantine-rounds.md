# Rounds of Byzantine proposers took 4.8 s instead of 3 s

**Found by** the simulator's seeds 4769 and 7192 (Core 13), after which only the check had changed.

**Symptom.** Byzantine timeout votes advanced a halted height. Its later rounds took 3.6 to 4.8 s each.

**Cause.** Each round with a proposal lengthened the next ones by 500 ms, even if that proposal was timely or Byzantine.

**Fix.** Such rounds add at most 500 ms to the wait for the proposal, and 250 ms to that for locks. Further growth takes rounds whose proposal or
prevotes arrived late, from proposers with a third of stake or from eight different ones, or more than 24 rounds.

No rule can bound every round: a protocol that survives any delay must lengthen rounds that keep failing, and cannot tell why they fail.

**Test.** `rounds_with_timely_proposals_and_no_votes_take_at_most_three_seconds` in the simulator. Its 20 rounds take 2.9 s at most, although each
loses its first timeout votes.

**Cost.** A network whose messages take over 0.9 s needs up to eight more rounds to reach sufficient timeouts.
