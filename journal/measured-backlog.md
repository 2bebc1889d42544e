# A backlog in blocks of what the shard finalizes

## Problem

Directly after a minute of overload, 25,000/s had a p99 of 28 s on the reference network. The pools held about 25 blocks of work, where the limits are 3 heights for new transactions and 7 for retries.
The simulator showed the same, and a trace of its admissions gave four factors:

| A height was | But |
|---|---|
| A whole budget | Credits use up to half of it |
| One chunk, or one grant | Under overload a shard has a chunk in every second block |
| Shared by the visible copies | A copy is broadcast over a block after its admission, so every replica filled the same free space |
| Enlarged by the share that waits for a grant | Under overload the credit windows shrink, so in the simulator most of the backlog waited for one |

The backlog also costs capacity. Producers check six shares of copies, replicas scan them in each block, and clients poll and resend all that was accepted.

**Limit.** The next chunk closes when its parent is final, so a pool needs two chunks, or four blocks. Behind six blocks, a load of 28% of the capacity is normal after 6 / 0.72 + 1 = 9 blocks.

## Design

`drain.rs` in the mempool has the rules. Until transactions wait for six blocks, nothing changes, so bursts and faults below the capacity have the former limits. In such a standing queue, a height is
the shard's finalized rate for each block, times the replica's share of the backlog. The share omits own transactions whose counterparts at other replicas are not yet visible. Each destination has its own rate.

Three smaller changes came with it. A cutoff with free capacity skips refusals that nobody has repeated for three blocks. A client's repeat of a waiting transaction needs no job. Old refusals
[no longer lower](bug-one-late-chunk-starves-its-shard.md) the priority of admission.

## Options

The simulator with 12 saturated hosts was offered 160,000/s for 36 s, which is 2.5 times its capacity, and then 17,000/s, by a temporary patch. *Pinned* clients use four replicas and back off as `basalt load` does.
*Random* ones resend everything to any replica every 3 s. Each cell has the thousands finalized in a second, the thousands waiting at the end, and the seconds until the p99 stayed below 2.1 s. It is seed 1, and rates vary by 10%.

| Rule | Pinned | Random |
|---|---|---|
| Before | 62, 1,712, over 25 | 43, 1,842, over 25 |
| Each replica measures what chunks take from its own clients | 65, 713, 16 | 53, 866, 22 |
| A standing queue also begins by the median wait of a chunk | 65, 573, 13 | 56, 935, 24 |
| The shard's rate times the replica's share | 59, 931, 21 | 46, 741, 14 |
| What waits for a grant is excluded only by its excess over its part of the chunk | 65, 817, 15 | 55, 521, 14 |
| Nothing is excluded in a standing queue of the whole shard | 64, 473, 13 | 50, 318, 8 |
| That with three quarters of the rate | 62, 392, 12 | 54, 302, 7 |
| **The full rate, and cutoffs that skip abandoned refusals** | 58, 515, 11 | 50, 434, 9 |
| The same on seed 2 | 70, 408, 8 | 59, 408, 12 |

The first four rows count the fullest replica's pool, and the pinned clients of the later rows fail over differently. Those rows are comparable only roughly.

- **A replica's own rate failed twice.** One without clients had no standing queue, and accepted 27 heights when clients failed over to it. Resends at other replicas raised every own rate.
- **I expected the copies' delay to matter most.** The exclusion of what waits for a grant did: it multiplied the limit by 3 to 5.
- **Lost copies look like a standing queue with a rate of 0.** That postponed their resend without end, which two tests of forwarding showed. The rate now is at least an eighth of a budget, and resends ignore it.
- **A rate in bytes was 0 at a replica with an empty pool.** It is now in transactions.
- Not built: a lower constant for all loads, which would refuse a carried load in the two-block cycle, and reports between replicas, which [were reverted before](backlog-at-one-owner.md).

## Real processes

64 validators and 16 shards on an idle machine with 32 cores, which also ran the load. After `wallet-mix` with a pause, 150,000/s were offered for 32 s, and then 25,000/s. Three alternating runs of d0606d97, and of it with only the changes
of this page. The costs are for each finalized transfer in the last 18 s of the overload. The smaller changes were not measured by themselves.

| | Before | After |
|---|---|---|
| Finalized/s | 29,900, 26,400, 42,400 | 54,700, 54,300, 58,400 |
| Nodes' CPU µs | 758, 845, 540 | 379, 395, 358 |
| Of that, the network threads | 261, 301, 183 | 112, 117, 104 |
| Sent kB | 11.9, 12.7, 9.6 | 7.6, 7.8, 7.9 |
| Load generator's CPU µs | 159, 190, 113 | 95, 94, 90 |
| Thousands waiting at the end | 1,640, 1,660, 1,580 | 310, 300, 400 |
| p99 of the 25,000/s | Nearly all unfinished after 25 s | 8.5, 7.8, 5.6 s |
| Seconds until its p99 was below 2 s | Over 20 | 8, 6, 8 |

A second series offered 55,000/s, which is about the capacity, and then 2.5 times that for 22 s. It also has the [planner's fix](bug-one-late-chunk-starves-its-shard.md). Overload is measured from its 10th second, while the first backlog still drains.
A third pair lost a fifth and a third of its CPU time to the host, and carried neither load.

| | Before | After |
|---|---|---|
| At 55,000/s: CPU µs and kB | 446, 446; 8.4, 8.5 | 446, 434; 8.5, 8.6 |
| At 137,000/s: finalized/s | 31,800, 42,700 | 39,900, 58,400 |
| CPU µs and kB | 713, 549; 10.4, 9.3 | 538, 350; 9.9, 7.4 |

So a transfer costs no more in a settled overload than at the capacity, where prefetch and smaller chunks cost as much as the refusals. In the worse run, shards stalled after the onset.

## The reference network

One run of 6e67c5fe, with other changes and on other machines than the 28 s. The overload finalized 102,800/s. The 25,000/s after it had a p99 of 10.7 s over 30 s, and each second's p99
was below 2 s from the 13th on. **That misses the 10 blocks by two.** The first second had 16.8 s. Its cause was not traced; in the simulator it is the slowest shard and the clients' backoff.

## What stands in the way of the rate under overload

On the reference network, admission is a small part. In a run of d0606d97 that finalized 69,000 of 200,000/s, the median machine was 63% busy. Of its 2,470 ms a second, the two lanes that only overload fills
took 200 ms, against 30 at 25,000/s. Multicasts, which also carry votes and chunks, and forwards were 4.2 of 43 kB for each transfer, and witnesses 37 kB. So free admission would gain about a tenth there, and the rest is the two-block cycle.

A waiting transfer still reaches all replicas. In the simulator it is verified 4.1 to 5.1 times, instead of 5.5 to 9.7, against a limit of 2. A first attempt still reads the state before its refusal.

**`basalt load` distorts such runs.** The generator of that run's surge sent its transfers 0.8 s late at the median and 22 s at the p99, and failed over 5,105 times, against 72 for the lighter one beside it. Each failover resends what was accepted.
It scanned all refused transfers three times in each block, and no longer does, but signing is half of its CPU time. Check `submit_delay_ms` before trusting a run. Its backoff of up to 8 s turns a refusal of 4 s into a latency of 8 s or more.

## Tests

`drain.rs` and `retries.rs` of the mempool. Without the rule, the first two tests there have backlogs of 11 and 14 blocks, against at most 8.
`overload_gives_steady_blocks` failed on seed 3 with two intermediate versions, by a gap of three blocks, and passes with the final one. [It is marginal](backlog-drain.md#two-changes-that-are-not-in-the-product), and that pass proves nothing.

**Cost.** Under overload more of the wait is at the clients, which got 1.5 to 2.2 times as many refusals. The first seconds of an overload can still admit 20 blocks of work, because the capacity is not yet known.
