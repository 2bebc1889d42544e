# A flood of declines delayed honest transfers

**Found by** `basalt-faults abuse --cases declines` on a saturated machine, where the honest credit p99 was 5.8 to 29.7 s.

**Cause.** Transactions are free, so the flood filled every chunk to its budget. That budget aims at the [two-block cycle](bug-budget-overshoot-under-overload.md).
Honest transfers rank first within a chunk, but each waited for such a chunk.

**Fix.** Expected declines fill a chunk only to the size at which the previous one would have been certified 420 ms after it was sent, and to at most four times that chunk.
They get an eighth of a chunk, or 32, in any case. A pool holds those of eight such chunks, and at least 2,048. A fixed share of the budget would not do, because the budget
grows until that share is late.

**Test.** `flood_of_declines_delays_honest_credits_by_at_most_one_second` in the simulator: 1.4 to 1.6 s on seeds 1 to 8, against 4.6 to 5.4 s before on seeds 1 to 3, and 1.2 to 1.4 s
without a flood. The run on a saturated machine was not repeated.

**Cost.** A burst of declines on an idle shard needs a few blocks more, since their limit starts at 32. During a flood, an honest client's decline may be refused retryably.

**What remains.** Funded transfers of one cent from many accounts cannot be told from real load.
