# With blocks of over 30 s, the chain time ran ahead without bound

- **Found by:** a model that checked the time guard with long block intervals, in the simulator. No release had it.
- **How it showed:** Without any fault, 60 s blocks came every 30 s, and the chain time was 17 minutes ahead after 35 blocks. New payment ids
  would be too old once the lead exceeded their window. At 30 s, a restart left a lead of 24 s.
- **Cause:** The held time followed the *next* block's timestamp from the moment at which its parent was final. That is up to an interval
  in the future, and a proposer dates a block at most 30 s before the held time, so each block added the difference.
- **Fix:** The guard measures the chain time by the head's own timestamp. The schedule also takes its slew rate from the guard's constant.
- **Test:** `chain_time_of_long_blocks_stays_true_through_a_halt_and_a_restart`, seen failing.
- **Missed at first:** A new process still started from the next timestamp, so a quick restart of all validators left a lead of 13 s.
  `quick_restart_after_a_long_block_does_not_move_the_chain_time_ahead` was seen failing.
- **Cost:** None.
