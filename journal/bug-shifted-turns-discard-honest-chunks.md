# Shifted turns discarded honest chunks under overload

- **Found by** CI: `load::overload_gives_steady_blocks` on seeds 4 and 5.
- **Symptom.** At 90,000 transfers/s, included chunks covered 128 of 132 and 138 of 144 heights, where the test requires over 97%.
  With protocol version 5, seeds 3 and 6 of 1 to 8 failed instead, with a gap of over 2 blocks.
- **Cause.** A regression from the [rule](producer-turns.md) that a turn does not yield to the replica whose turn is next. Under overload, demotions change a shard's
  candidates in most blocks, which shifts the schedule. The honest producer of a late chunk then often had the next turn by coincidence, and a competing
  chunk of half the size discarded its work.
- **Fix.** In a loaded network the rule applies only if the current schedule also gives that replica one of the two previous turns, so that it really has every second
  or third one (`HeightContext::may_displace_turn`). With constant candidates, or without load, nothing changes.
- **Test.** The same one, unchanged.
- **Cost.** In a loaded network, a faulty replica that gets two close turns from a shift displaces the turn between them, as in 0.5.0. No test has a replica
  that causes such shifts on purpose.

| Rule under load | Heights without an included chunk, seeds 1 to 8 of version 6 |
|---|---|
| Never yield to the next replica | 2, 2, 3, 4, 6, 0, 2, 0 |
| Always yield. One faulty replica could again cancel all other turns | 0, 0, 0, 3, 1, 2, 2, 0 |
| **Yield unless the current schedule has both turns** | The same |

With the fix, seed 7 has a gap of 3 blocks, where the test allows 2. It has that gap without the rule too, and had none before the fix.
[Single seeds](bug-budget-overshoot-under-overload.md) failed this test in earlier releases as well. That is open, and the limit stays.
