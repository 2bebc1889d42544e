# Chunk budgets overshoot under overload (open)

- **Found by** CI: `load::overload_gives_steady_blocks` on seed 2, once genesis version 4 drew other committees.
- **Symptom.** At 90,000 transfers/s, included chunks cover 139 of 144 heights. The test requires over 97%.
- **Cause.** Each shard raises its budget by the time of its own last certificate, and all do so at once. On seed 2 the chunks grow for four cycles, until 11 of the
  12 chunks of height 15 miss block 16. Four of them are discarded for the next producers' smaller ones. That costs work and latency, but no transfer.
- **No regression.** Of seeds 1 to 16, 0.3.0 fails on 6 and 10 (139 and 133 heights), and a409e5d on 2 and 8 (139 each). Both average 67,200/s.
- **Attempt.** With `CERTIFICATE_TARGET_MS` at 1,100 instead of 1,250, all 16 seeds cover over 97%, at 64,600/s. An unchanged failure rate would give that result
  one time in eight. It was not adopted, because it changes every loaded simulation and no time remained to check those. [Earlier attempts](test-limits.md).
- **Test.** `chunk_budgets_do_not_overshoot_together` runs seed 8, and is expected to fail. `overload_gives_steady_blocks` keeps its limits. Later fixes of
  consensus changed the run of seed 2, which now passes by chance.
