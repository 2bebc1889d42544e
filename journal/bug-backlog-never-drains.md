# A backlog after a halt does not drain (open)

**Found by** a model that tested under stress (stress-3).

**Symptom.** After a halt of 30 s, a load that had taken 75% of the CPU time kept over 400,000 transfers pending.

**Cause.** A backlog costs the spare time. Replicas resent every waiting transaction every two blocks, and scanned their pools for each block and chunk.
Every replica still verifies and pools a waiting transfer, where three do for a timely one, and checks each refused retry against the state.

**Attempt, kept.** A transaction is resent only after 2 chunks plus 2 for each height of work in the pool. Expiry and nonce gaps no longer scan all queues.
In the simulator, under 5% of a draining backlog is resent, instead of 12%, and a shard without chunks causes no resend. On a starved machine with full pools,
forwarding fell from 3.2 to 6.6 MB/s to under 0.8.

**It did not shorten the drain.** Five networks of 8 validators each had two cores of an otherwise idle machine, 5,000 to 7,800 transfers/s, and a halt of 20 s.
The figures are the pending transfers 60 s later, in three alternating runs. About 18,000 are in flight at 7,800/s without a backlog.

| Load, and its share of the CPU time | Before (045a1f7) | After (c2935b0) |
|---|---|---|
| 6,400/s, 65 to 74% | 13,200, 13,100, 12,100 | 17,500, 14,200, 27,600 |
| 7,100/s, 72 to 85% | 12,600, 20,500, 25,400 | 66,600, 13,000, 18,500 |
| 7,800/s, 75 to 100% | 98,900, 51,900, 53,000 | 148,200, 16,500, 108,300 |

The later code has the best and the worst run, and the higher median. It also has the changes of the planner and of payment ids. Three runs do not tell
a regression from noise. Both versions executed more than the load in every run, so neither showed a state that never ends.

**Left to try.** Send a waiting transaction only to the producers that will need it. Refuse a retry before its state is read.

**Tests.** `forwarding.rs` in the simulator. `transfer_in_a_backlog_reaches_only_two_producers` is expected to fail.

**Cost.** If all copies of a transaction are lost during a backlog, its resend takes up to about 20 chunks instead of 2 blocks.
