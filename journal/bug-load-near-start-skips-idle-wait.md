# With a near `--start-at`, `basalt load` skipped its wait for an idle network

**Found by.** A model that retested the API's fixes (recheck-api-1). No release has it.

**How it showed.** With `--start-at` 10 s ahead, it warned of a busy network that was idle. After an earlier run, it
reported a correct balance as wrong.

**Cause.** The wait ended 10 s before `--start-at`, which only partitions need, and even after an empty block.

**Fix.** A run of one partition waits at least 15 s, as in 0.3.0. The wait times out only at a busy block.

**Test.** `waits_for_an_earlier_run_despite_a_near_start_time` in the load generator's `faults` tests.

**Cost.** On a network that stays busy, a run of one partition misses a near `--start-at` and fails, as in 0.3.0.
