# Cold accounts on shards with three times the mean

## Problem

100,000 transfers/s between cold accounts, with some shards at three times the mean, had a credit p99 of 18 to 20 s on the reference network. The target is 2.8 s. No named workload gave that
load, so `uneven` is new: uniform accounts, of which every 16th shard sends and receives 4,700 transfers/s and the others 1,350.

## The limit

A witness needs the siblings of its leaves. For `k` random leaves among `N`, level `l` has `N / 2^l * e^-x * (1 - e^-x)` of them, with `x = k * 2^l / N`. No encoding shrinks a hash.

| Bytes for each transfer and its credit, 3.1 million accounts | 1,350 in a chunk | 4,700 | 9,400 (two blocks) |
|---|---|---|---|
| Hashes of the state proof (calculated) | 594 | 479 | 416 |
| Two keys or authority hashes, and the signature | 128 | 128 | 128 |
| **Floor of incompressible bytes** | **722** | **607** | **544** |
| Balances, fields, batch paths and payment proof, from [witness.md](witness.md#at-1560-transfers-over-31-million-accounts) | 82 | 82 | 82 |
| Signature hints, only from producers without IFMA | 64 | 64 | 64 |

The traced run had 859 bytes on average. So the encoding is within 11 to 15% of its floor without hints, and did not change. A hot shard needs 3.2 to 3.5 MB a block, or 5.9 to 6.5 MB in two.
8 MiB is enough for the two-block cycle, but not for a chunk after three blocks. The size limit is therefore not the first cause, and stays.

## The trace (d0606d97, reference network, one run)

That set of machines finalized only 77,400 of 100,000 skewed transfers/s, and 54,400/s of `uneven`, with 3.5 million refusals. **All shards were overloaded,** because a cold transfer has 859 instead of 664 bytes.

| Heights | Hot shards | Other shards |
|---|---|---|
| The first of the load | 1.05 to 1.1 MB, certified after 1.5 to 2.3 s | 630 kB, after about 0.35 s |
| 20 heights under load | 1,460 of 4,700 transfers/s, in 2.3 MB every second block | 1,030 of 1,350/s, in 1.6 MB |
| 12 heights after the load, with the others idle | 4,340/s. Nine of 21 chunks had 8 MiB, and five were two blocks late | Timely |

The simulator could not show this. It has 1,500 equal accounts in a shard, and does not scale the relay allowance, the segment limit or the credit window. `--load uneven` has 48,000 distinct accounts.
A temporary patch divided those limits by 32, charged builds by their size, and printed each turn of the hot shard.

## Causes and changes

| Cause | How it showed | Change |
|---|---|---|
| A delta that filled the allowance exceeded it | 49 refusals of relays, and no relayed part for the first hot chunks | [Own entry](bug-refused-delta.md) |
| A shard was hot only in a block that had its chunk, and only above three times the mean | In the two-block cycle, segments are due after the block that lacks the chunk. A congested network thus gave hot shards none | The state persists: from twice the mean load until 1.4 times |
| A segment has at most 786 kB, and one left every 200 ms | One or two segments in a block, and deltas of 2 to 4 MB | The next one follows a truncated one at once |
| Segments waited for the previous certificate | With a lead of 500 ms, 100 to 300 ms remained for 3.4 MB | A hot shard starts with the previous body, while certificates arrive within 400 ms |
| The load latency includes time for segments | Budgets of 2.5 to 3.2 MB, although certificates had 500 ms to spare | A hot chunk that meets the target permits a quarter more |
| The budget of prefetched chunks applied to one without segments | 7.6 MB at once after a slow predecessor, which no block included | At most 2.8 MB beyond the segments |
| Each late chunk had a competitor after 8 blocks | Half a chunk wasted in every cycle, and a falling budget | [Own entry](bug-competitors-of-a-hot-shard.md) |
| A reduced chunk declared the credit window | It fell from 12,288 to 800, and no source had a grant for three blocks. The chunk itself had only 28 of 165 waiting transfers (weighted), because credits came first | On a hot shard, the window and the transactions' reserve follow the usual budget. A shard that carries 4,096 credits in a chunk is never overloaded |
| A whole witness for a few members used all remaining relays | Found by reading: a growth then goes directly, to two members | Such a payload takes at most half, in larger parts |

No validity rule, message or relay limit changed.

**Fewer bytes for every shard.** Each later leaf makes one hash of an earlier segment unnecessary. A segment now omits the siblings whose subtrees expect over half a later leaf.
`cargo bench -p basalt-witness --bench prefetch`, for a witness of 801 kB in three segments:

| Expected later leaves in an omitted subtree | Segments | Delta | Together |
|---|---|---|---|
| Nothing omitted | 771 kB | 98 kB | 868 kB |
| Over 1 | 764 | 98 | 862 |
| **Over 0.5** | 751 | 101 | 852 |
| Over 0.35 | 739 | 107 | 845 |

The last row saves more, but on the critical path it adds 9%. A chunk of 400 transfers has one segment and does not change.

## What each step gains

`--load uneven --cloud --hosts 25 --seconds 25` with that patch, and a larger share for the one hot shard. Each row includes those above it. Figures are the credit p99 in seconds for each seed.

| Build | 40,000/s, hot shard at 6,700/s | 52,000/s, hot shard at 4,800/s: near saturation |
|---|---|---|
| Before | 3.8, 4.6 | 5.6, 3.7, 3.2 |
| Persistent state, bursts, no competitor, and a budget that never falls after a chunk that is one block late | 3.7, 2.9 | 11.5, 5.3 |
| Early segments after every timely chunk | 2.1, 2.1 | 11.4, 5.9 |
| The limit beyond segments, the window, and the first members kept for large segments | | 9.5, 4.3, 2.7 |
| **Early segments only with spare capacity; the milder budget rule; omitted hashes; members as before** | | 6.7, 3.2, 3.8 |

On 6e67c5fe and its successors, a temporary switch turned off the hot state and the bursts, and with them the early start, the budget rule and the limit beyond segments. Simulations had 20 s and seeds 1 to 3.

| Credit p99, s | Without | With |
|---|---|---|
| Simulator, 40,000/s, hot shard at 6,700/s | 4.3, 3.7, 3.9 | 2.4, 2.6, 2.1, for 10 to 14% more bytes |
| Simulator, `uneven` at 60,000/s, saturated | 8.6, 11.0, 7.5 | 6.5, 8.2, 5.5 |
| **Reference network,** `uneven` at 70,000/s, one run each | 2.53; 2 of 120 hot chunks late | 2.64; none late |

**The real run is a tie.** Its hot shards had 3,300/s and were not the limit, and the run without the rules also differed in vote relays and spare seats. The rules stay for the higher loads, which only the simulator has shown.
The refused delta, the competitors and the window were not measured by themselves, beyond their tests. That run showed two faults of the new code:

- The lead of a hot shard followed its latest chunk, so chunks of 2,700 and 3,900 transfers alternated, and a typical second had a p99 of 2.05 instead of 1.95 s. It now follows an average. In the simulator its range
  fell from 200-500 to 200-440 ms, and the p99 from 1.99 to 1.96 s on two seeds.
- At 25,000/s, deltas had 124 instead of 108 kB. The new estimate of a segment was a tenth too high, so the only segment probably left too soon. Neither correction has run on machines yet.

## What failed

- **I expected prefetch to help most near saturation.** It gains nothing there. Segments add a tenth to a witness's bytes, a late chunk wastes its successor's early ones, and a delta of 500 kB took 780 ms, as long as one of 2.3 MB.
- A budget that returns to the largest recent chunk after each chunk that is one block late stayed at 6 MB, where chunks missed their second block.
- An allowance of 16 MiB in version 6 was written and dropped. With the traced 44 members, relays already forward 14.8 MB.
- Keeping the first members of large segments showed no effect.
- That limit of 2.8 MB at first was a third of `max_chunk_bytes`. A model that tested real nodes with a setting of 150 kB, whose chunks have no segments, found a hot shard at 141 instead of 248 transfers/s.
- The usual budget at first applied to every shard. A throttled one then carried 531 instead of 542 kB in 12 blocks (five seeds), and fell below its test's limit on one. Its budget still overshoots by half every five blocks on some seeds.
- The first simulations flattered segments: equal accounts have equal subtrees, so a delta copied hashes that no segment had.
- **Members as relays,** on paper. They would save 4 of 50 copies, or 7% of all bytes. But relays are spread evenly over the machines and members are a random draw, so the busiest tenth would send about a quarter more.

## What stands in the way

**The target is missed at 100,000/s, and met at 70,000/s** with a p99 of 2.5 to 2.6 s. The higher rate has not run on the new code.

The cause is the capacity of the whole network. A cold transfer has 808 bytes where a skewed one has 625, so 100,000/s of `uneven` equal 129,000 skewed transfers/s. The same machines had a p99 of 4.2 s at 100,000 skewed ones.
At least 722 bytes of a typical cold transfer are hashes, keys and a signature, so only fewer copies or cheaper packets can close the gap.

A hot shard by itself ends at about 6,100 incoming credits/s in the two-block cycle, because its inbox of 24,576 must hold four blocks, and at 6,100 to 6,700 cold transfers/s under 8 MiB (both calculated).

## Tests

`hot_shards.rs` of the simulator, the planner's tests of hot shards, `a_chunk_below_the_usual_budget_keeps_the_credit_window_and_prefers_transactions`,
`largest_witness_for_few_members_leaves_relays_for_both_growths` and `segments_that_expect_later_leaves_send_fewer_unused_hashes`. The four simulations fail without their rules.

The first versions of two of them did not, and a third failed on seed 4. Its delta has about 0.35 of the witness with bursts and 0.55 without, so its limit went from a third to a half. The planner's test of a hot lead now has its boundary at twice the mean.
