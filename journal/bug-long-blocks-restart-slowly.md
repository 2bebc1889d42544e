# A network with 60 s blocks resumed only after 421 s

- **Cause.** Restarted validators wait 7 s for an observer that may hold newer blocks, and that wait scaled with the interval. Of it, 6.5 s are the transport's reconnection, which does not scale.
- **Fix.** They wait 7 s, plus the time by which the observer's stall timeout of two intervals exceeds 2 s. An observer checks at least every 500 ms. Blocks of up to 1 s are unchanged.
- **Test.** `chain_with_long_blocks_resumes_within_three_intervals_of_a_restart_at_height_1` in the simulator.
- **Missed at first.** The observer's timer was not armed, so it could report 30 s late, after validators with old disks had resumed. A model found that by reading. `observer_of_long_blocks_reports_its_head_before_old_disks_resume` covers it.
