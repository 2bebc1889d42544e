# A flood delays honest transfers on saturated validators (open)

**Found by** `basalt-faults abuse --cases declines` on a saturated machine.

**Symptom.** The honest credit p99 exceeds the run's limit of 1 s above the usual one, and some honest requests fail.

**No refusal is missing.** A release build ran four times with the whole network on two or four shared cores, at a load average of 150 to 330.

| Credit p99 | Failed of 4,100 | How |
|---|---|---|
| 5.8 and 8.6 s | 0 | |
| 16.5 s | 63 | The first three were answered `debited` at the end of their wait of 10 s |
| 29.7 s | 1,511 | Of the first 300, 225 were answered `accepted`, `pending` or `debited`, 73 `overloaded` and 2 `shard_unavailable` |

None of those was left without an answer. An accepted transfer can no longer be refused, and the gateway's queues refuse after 2 s, or 8 s for downloads. The six reads that
timed out in an earlier run did not recur among these, and their route was not recorded. The honest client's event stream waits for a whole block, so a slow block would explain them.

**Cause.** Transactions are free, so the flood fills every chunk to its budget. That budget aims at the [two-block cycle](bug-budget-overshoot-under-overload.md#full-and-empty-blocks-still-alternate).
Honest transfers rank first within a chunk, but their debit and their credit each wait for such a chunk.

**Not built: limiting declines to a share of a chunk.** The budget would grow until that share is late, and funded transfers of one cent make the same flood.

**Test.** `flood_of_declines_delays_honest_credits_by_at_most_one_second` in the simulator is expected to fail: 3.7 to 5.5 s against 1.4 to 1.5 s on seeds 1 to 8.
