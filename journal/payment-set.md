# The payment set

A committee must check from a witness alone that no payment id repeats. The goals: at most 8% more bytes in a skewed
witness, little CPU time, pruning with a bounded proof, and bounded memory with 27 million ids on one shard.

Figures come from the `payments` benchmark of `basalt-store` on a shared, busy 32-core AMD EPYC. It was built with the test
profile, in which the runtime has `opt-level = 1`, so its times overstate the tree's share. Each is a median of 41 chunks.

## Structure

Only the first option was built. The others were rejected by the reasoning given.

| Option | Assessment |
|---|---|
| Crit-bit tree over (time, hash) | Chosen. Its shape is canonical, and pruning any number of records opens one path |
| Sparse tree over the hash alone | Every id costs a full path, and pruning costs another |
| One sorted list for each second | A payout's 100,000 ids share one second, and the witness would carry the list |
| Balanced search tree | Its shape depends on history, so a snapshot must carry the shape, and rotations need more siblings |
| Key (time, sender, rest of the id) | No hash is needed, but a sender could build chains of 80 branches for free, each with a page of one record |

A branch commits to its children's record counts. Snapshot parts are then ranges of ranks, and their number follows
from the summary. A proof carries a leaf's record and not its hash: about 8 bytes more for each neighboring leaf, one hash fewer for
each id, and one format for presence and absence.

## Witness bytes, 390 skewed transfers

| Replay key | 1.4 million records | 27 million records |
|---|---|---|
| Nonces, without gaps | 264,271 | 264,271 |
| New ids | 273,749 (+3.6%) | 279,341 (+5.7%) |
| New ids, clocks lagging by up to a further second | 277,845 (+5.1%) | |

Of the 24 bytes per id, 17 are the id and its tag. The design had guessed 25 for the proof alone.

## CPU time, 1.4 million records, three runs

| Replay key | Transactions included | `build_chunk`, ms | `validate_witness`, ms |
|---|---|---|---|
| Nonces | 390 | 1.98, 1.99, 1.76 | 3.73, 3.72, 3.53 |
| New ids | 390 | 2.66, 2.70, 2.31 | 4.30, 4.22, 3.85 |
| Ids scattered over the hour | 70 | 13.2, 13.0, 11.6 | 2.27, 2.43, 2.00 |

Keys and new leaves are hashed in SIMD lanes, and branches one at a time. Hashing branches by level was not tried.

The first limit was 256 unpacked pages a chunk. Scattered ids then took 52 and 55 ms to build, and 87 ms with 27 million records,
which anyone could have imposed on every chunk. The next limit was 64, which starved backlogs.

## Backlogs

The queue of a 35 s halt drained on a young chain, but never on a busy one. The `backlog` benchmark of `basalt-mempool` reproduces
that with one shard's pool and builder and 1.7 million records. Clients that retry in the order of creation hide the fault: 300,000
ids drained in 28 blocks. With independent retries, three causes add up:

1. Ids in random order share less of their paths. A transfer needs 710 bytes instead of 580 (with a credit), or 560 instead of 340 (without).
   A load between the two capacities is stable until the first halt, and never drains after it. This is inherent in the tree.
2. The pool counted each old id with its whole path, about 750 bytes, and so listed too few candidates. Chunks reached 72 to 82% of
   their budget, which the planner does not take as full. The pool now divides the newer records among the ids of a full chunk.
3. A chunk could unpack 64 pages. Once the backlog's records exceed the 262,144 that stay unpacked, all are packed again. Ids that are
   scattered over the window met that limit at once.

The producer now has only the limit of the validity rule, which version 3 raises to 2,560 pages. A page is hashed level by level in SIMD
lanes, and only the nodes of a path are created. That takes about 90 us a page instead of 350, with a flat profile.

One release-build run each, on a busy machine, after a halt of 60 s:

| Transfers/s, byte budget, age of ids | Before | After | Median build, after |
|---|---|---|---|
| 390, 550 kB, new | Drained in 86 blocks | 84 | 11 ms |
| 1,735 (half of the capacity), 2 MB, new | 92 | 90 | 64 ms, from 49 |
| 1,250, 1.5 MB, new, no credits | 63 | 39 | 48 ms |
| 2,500, 1.5 MB, new, no credits | Grew to 385,000 | Shrank by 220 a block | |
| 1,000, 2.5 MB, up to 55 minutes | 133 a block, never drained | 2,837 a block, 33 blocks | 275 to 305 ms |

The rows without credits sent every transfer to one account. The price is that scattered ids cost a producer about 110 ms for each megabyte of witness, in
place of 17. Serving the oldest creation time first would restore the shared paths, but lets anyone gain priority with a backdated id.

## Backlogs when the CPU is the limit

Eight validators with 2 shards and 400,000 accounts ran on two cores, set with `taskset`. Under overload they finalized 13,500 to 14,200 transfers/s.
Five were stopped for 60 s during skewed load. The time runs from their continuation until the generator had about three seconds of load pending.
For *scattered* retries, a throwaway patch gave each transfer a random backoff. The generator's own retries keep the ids of a batch together.

| Code | Retries | Transfers/s | Ids before the halt | Seconds, for each run |
|---|---|---|---|---|
| Before | Together | 6,800 to 7,000 | 1.4 million, a full window of 200 s | 58; about 125, and 3,823 expired |
| Before | Together | 7,000 | Few | 95 |
| After, 4,096 in flight | Together | 6,500 to 6,800 | A full window | 75, 104 |
| After, 4,096 in flight | Together | 7,000 | Few | 73 |
| After, 16,384 in flight | Together | 6,800 | A full window of 180 s; few | 81; 78 |
| After, 4,096 in flight | Scattered | 6,800 | A full window of 180 s; few | 65; 97 |
| The same, with about 1.5 of the 2 cores | Scattered | 6,500 to 7,000 | A full window, twice; few | Not drained in 125 s |

Other work shared the cores, at load averages of 50 to 180, and that explains more of the spread than the code does. While two of the last row's runs failed,
a network on the neighboring cores finalized only 9,400 transfers/s under overload, so their load was about 70% of the capacity. Scattered retries were not run on the earlier code.

The costs of a backlog:

1. Scattered ids more than doubled the time of a validation. [Flat arrays](witness-cpu.md#the-payment-proof) halved it again.
2. The generator had up to 65,000 transfers in flight to one replica, which refused 3.6 million attempts of one run as `overloaded`. Each failover discarded the statuses
   that had arrived, so it sent 690,000 transfers again that were executed or expired. It now limits the former and keeps the latter. A limit of 4,096 let the mempool run empty.
3. When the available CPU time varies, the planner returns to chunks of 4 MB that miss their deadline. In one failed run, about 60 of the 608 built chunks were never included. This is unchanged.

A wrong guess was that page reads at admission dominate. The whole search of the payment set took under 4% of the CPU time, and the remaining profile is flat.

## The order of a halt's retries

The mempool admits retries by the height of their first refusal, and all refusals of a halt had the same height. Independent retries therefore entered in
random order, and each chunk's ids were scattered over the whole halt. A refusal's age now also counts the block intervals that passed without a block, by the
replica's clock. The id's own time is not used, so backdating gains nothing. Separately, the look-ups of one submission now descend the tree together.

In the `backlog` benchmark, clients now submit during the halt and retry once a block, as the SDKs do. Its counts are deterministic, and only the new order affects them:

| Arguments | Transfers a chunk, before | After | Blocks to drain, before | After |
|---|---|---|---|---|
| `870 60 1000000` | 1,391 | 1,619 | 101 | 70 |
| `1100 60 1000000` | 1,412 | 1,616 | 228 | 128 |
| `1000 60 2500000 3300` (ids up to 55 minutes old) | 2,834 | 2,836 | 33 | 33 |
| `2000 0 1000000` (overload without a halt) | | 1,596 | | |

On real processes, with the setup of the previous section and a throwaway patch that retries each refused transfer after 0.5 to 1.5 s:

| Transfers/s | Ids before the halt | Before | After |
|---|---|---|---|
| 7,000 | 30 s | 296,000 of 423,000 remained after 120 s | |
| 6,000 | 30 s | Drained within 110 s | Within 50 s |

A run with a full window was invalid, because its halt ended after about 5 s for an unknown reason.
These are single runs on a shared host: the same two cores finalized 14,000 to 16,000/s under overload at one time, and 7,200/s at another. A steadier measure
is CPU time relative to that of the committees' signature checks (100), from profiles of the runs at 6,000/s:

| Threads | Overload with ordered retries | Backlog, before | After |
|---|---|---|---|
| Witness validation | 204 | 255 | 204 |
| Building and applying chunks | 61 | 136 | 92 |
| Admission, which has the look-ups | 81 | 145 | 106 |
| All | 506 | 768 | 578 |

Draining in 120 s at half of the capacity needs at most 675. The look-up change was not run alone; the tree search fell from 30 to 39 in two earlier profiles to about 4.

| Other option | Result |
|---|---|
| One tick for 2, 3 or 4 intervals | In the unit test, a mean distance from FIFO order of 2.7, 3.0 and 3.1 s, against 3.8 s (14.6 s before). Not worth a constant |
| Sort the pool by id | Not built: it holds only a few chunks, which saves one or two levels of a path |
| Look up an id only after admission | Not built: a repeat of an executed payment would be refused as congested |
| Delay the ids of a halt by their creation time within it | Not built: new transfers would overtake them |

A replica that was down or unreachable during the halt has no refusals from it, and admits retries in the order in which it first sees them. After an outage of
all of a shard's replicas, the ids are as scattered as before. The last option would cover that.

## Pruning

A sliding bound would need the timestamps of the last 512 blocks in the chain state. Two bounds and a counter in the
summary give the same guarantee, at the price of up to 512 further blocks of records. The counter counts chunks: with heights, a
shard that had stalled would prune at once the ids that expired just before, when no replica had been able to prove them.
Pruning is the producer's choice, because a version-1 genesis has reserved no witness bytes for it.

## Memory and disk

A record takes about 350 bytes as nodes (computed), or 9 GB on a hot shard, and about 62 bytes encoded, or 1.7 GB for each snapshot. With
shared pages, an hour at 7,500 ids a block added 306 MB of peak memory, and the median snapshot wrote 161 MB in 1.0 s.
Pages move to disk only with a snapshot, so applying a chunk never writes one. Rewriting a page at each insertion would let a
scattered id cost 16 kB of disk, so a page keeps up to an eighth of its records in memory and in the snapshot.

## Tests

Ids in the default simulated workload failed two tests that were calibrated on nonces. The saturated ring counted refusals of used
nonces toward its expected share, and the disk test saw the one-hour set grow. Both keep their nonce workload, and the disk test also
runs with ids and a short window.

## Repair of a page that no chunk needs

Syncing as for a needed page would stop the replica until its peers' next snapshot, up to 4,096 blocks. Instead a page that failed a
read fails the next snapshot. All replicas write that height, so the replica downloads it, replays the later chunks and swaps its state.

## CPU time at 1,250 transfers a chunk

One release-build run of the `payments` benchmark with the arguments `1250 0 1250`, on a busy machine, with 4.5 million records:

| Replay key | `build_chunk`, ms | `validate_witness`, ms | Witness, kB |
|---|---|---|---|
| Nonces | 3.4 | 7.2 | 667 |
| New ids | 6.2 | 9.4 | 697 |
| Ids scattered over the hour | 107 | 30.7 | 1,219 |

In the `witness` benchmark at that size, signatures take 4.9 of the 6.7 ms of validation, with AVX-512 IFMA. The payment set is the next
largest cost. Hashing its new branches by level could save at most its 2.2 ms, and was not tried.

## A halt with the full default window

Eight validators with 2 shards and 400,000 accounts ran on two cores, with the default window of one hour. They first executed 5,860 skewed transfers/s for that hour, 21 million in all, at a credit p99
of 1.5 to 2.3 s. Five were then stopped for 60 s. The time runs from their continuation until three seconds of load were pending. Scattered retries come from the throwaway patch above.

Under overload, the two cores finalized 11,700/s with an empty payment set. With the full one, 75 minutes later, they finalized 7,800/s. Other work kept the host's load average at 60 to 170, so
the loss is not attributed to the set: a network with few ids also gave 7,200/s. The nodes were restarted after the first row, and before the last one.

| Transfers/s | Share of 11,700 and of 7,800 | Retries | Result |
|---|---|---|---|
| 5,860 | 50%, 75% | Scattered | **Missed:** 220,000 of 364,000 remained after 110 s, when a lack of disk space ended the run |
| 5,860 | 50%, 75% | Scattered | **Missed:** 305,000 of 366,000 remained after 120 s |
| 5,860 | 50%, 75% | Together | Gone after 117 s |
| 4,200 | 36%, 54% | Scattered | Gone after 69 s |

So the target is met at half of the capacity that was measured next to the halts, and missed at half of the best one. With a full window of 200 s and 6,000/s, scattered retries drained in 107 s or not
at all, and the generator's own in 130 s.

The profile of a drain is flat, and no function of the payment set has over 2.5%. Two costs are avoidable:

- The mempool counts a height of work as the byte budget, up to 4 MB, while a saturated shard executes about 3 MB in two blocks. A pool held up to 95,000 transactions, or 22 heights.
- Each pooled transaction goes to two producers every two blocks, which came to about 15 forwarded copies for each executed one (calculated from bytes).

A prototype resent at most 4,096 transactions a height, round-robin. Beside the unchanged code, at 5,000/s and with few ids, it drained in 77 against 71 s. With the full window and 5,860/s, 132,000 of 363,000
remained after 120 s. That is one run, and still a miss, so it is not adopted.
Earlier pairs with a window of 60 s favored it and a smaller pool, but were invalid: the backlog's ids expired.
