# Where the time of a transfer goes

## Question for the first full run

Version 5 has never run on separate machines, and nothing has run with 200 million accounts. One machine cannot show how 800 validators with committees of 62 share
400 cores and wide-area delays. At 25,000, 50,000 and 100,000/s, which step of a height takes the time, and are the machines computing, sending or waiting in it?

## Method

`scripts/network_benchmark` on the reference network: 800 validators, 64 shards, 200 million accounts, 100 machines of 4 cores, MTU 1500, skewed load and 20,000 reads/s.
Every node logs each step of each height. Every machine reads its threads' `schedstat` each 25 ms. A machine has finished a step once the last of its validators has, and a
figure is the median over the heights. *Sending* is the network thread and all time outside the nodes' threads, which is the kernel's and the tunnel's. It includes about
100 ms a second of the virtual disk's threads. Each case is one run.

## The limits

- **Latency.** A transfer waits for the next chunk, 500 ms at the median and 990 ms at the p99. It travels 45 ms to the producer on average. From the close, the regions' delays
  allow finality after [385 ms](reference-network.md#steps-of-a-height). That gives **0.93 s at the median and 1.42 s at the p99**, with free computation.
- **Rate.** At 100,000/s with 62 members, a machine must move 42 MB each way (14 ms a megabyte with plain UDP), validate 62,000 transfers and apply 12,000 (7 µs each), and
  verify the block 8 times (27 ms each). That is 1,370 of its 4,000 ms with 50 for small messages, and the cores are full at **about 335,000/s**.

## Before the speed work (commit 56244733)

| Offered | Finalized | Credit p50, p99 | Against the limit | Median machine busy |
|---|---|---|---|---|
| 25,000/s | All | 1.27 s, 1.90 s | 1.4, 1.3 times | |
| 50,000/s | All | 1.57 s, 2.56 s | 1.7, 1.8 times | 51% |
| 100,000/s | 68,800/s | 9.8 s; 12% unfinished | A fifth of the rate | 63% |
| 50,000/s, a region cut off | About 31,000/s during the cut | 13.6 s; a fifth unfinished | | 67% |
| The same in one direction | About the same | 15.2 s; a fifth unfinished | | 70% |

At 50,000/s, in ms after the chunks close. The shares are of all cores, from the previous row's 90% to this row's. *Queued* counts threads that wait for a core.

| Step | Half of the machines | 90% | Last | Worst height | Computing | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|---|---|---|
| Chunk built | 23 | 27 | 138 | 655 | 15% | 48% | 1% | 5% | 32% | 128% |
| Witnesses received | 470 | 556 | 764 | 1,293 | 23% | 36% | 1% | 5% | 35% | 144% |
| Witnesses validated | 484 | 598 | 877 | 1,440 | 8% | 16% | 1% | 4% | 71% | 29% |
| Chunks certified | 487 | 546 | 682 | 1,534 | | | | | | |
| Block proposed | 581 | | | 825 | | | | | | |
| Proposal received | 660 | 698 | 926 | 1,362 | 29% | 18% | 1% | 4% | 48% | 63% |
| Block verified, prevotes certified | 728 | 768 | 961 | 1,513 | 29% | 18% | 1% | 4% | 48% | 74% |
| Final | 851 | 886 | 1,145 | 1,578 | 17% | 29% | 2% | 4% | 47% | 121% |
| Chunk applied | 871 | 912 | 1,296 | 1,986 | 21% | 40% | 2% | 5% | 32% | 186% |

- **The witnesses take 550 ms, against 100 ms of delay.** For their first 250 ms, 3.1 of 4 cores are busy, and two network threads wait for a core. Then the machines wait for
  the last parts. A member spends 29 µs on a transfer's 700 bytes, half in the network thread and half in the tunnel, and 11 µs to validate it.
- **From the proposal to finality the machines mostly wait for the network:** 300 ms, against 150 ms of delay.
- **The last machines are slower, not busier.** Two machines were last in 20 of 22 heights. Their hosts stole 54 and 46% of their time, against 2% at the median, and they had
  31 and 40 witnesses a height, against 45. The quorums do not wait for them, but their relays and producers delay others.
- **The rate is lost to lock-step.** Under overload a burst of witnesses and a wait for the slowest alternate, and the median machine is idle for a third of the time.
- **A lost region is a problem of capacity.** No chunk was timely, because committees double on three quarters of the machines. A chunk of 800 kB took 1.1 s to its certificate.

So the work goes to spreading bytes and signature checks over the block, to fewer members and cheaper bytes, and only then to hedges.

## Questions for runs on a quarter of the network

Neither the simulator nor one machine has tunnels of one thread, or machines whose CPU time is stolen. On one set of 25 machines, at the full network's load for each,
what do the pacer, the planner, spare parts and prefetch each change in the steps above?

One run of 20 s for each row, on the same 25 machines, with rates multiplied by 4. Times are the credit p50 and p99 in seconds. Committees have 47 members here instead of 62.

| Build | 50,000/s | 100,000/s | CPU ms per machine and second at 100,000/s | A region cut off at 50,000/s |
|---|---|---|---|---|
| 56244733 | 1.31, 1.86 | 2.8, about 5.5 | 2,370 | |
| 252b0740: sending clocked by acknowledgements, probes, a new planner, fewer verifications, early execution | 1.19, 1.72 | 1.60, 3.67 | 2,440 | 2.45, 4.8 |
| The same with 10% spare parts | 1.19, 1.72 | 1.8, about 4 | 2,520 | |
| b96c605f without prefetch | 1.21, 1.77 | 1.49, 2.62 | 2,350 | |
| b96c605f with prefetch | 1.09, 1.63 | 1.32, 2.06 | 2,630 | |
| The same with 10% spare parts | 1.09, 1.66 | 1.48, 2.45 | | 2.35, 4.5 |

The two approximate figures lack their last four seconds, because our script stopped the nodes too early.

## Question for the second full run

Do those gains hold with committees of 62, and what does each fault of the target cost now?

## Second full run (commit cd4728e5)

The hosts stole 7 to 10% of all CPU time on this set of machines, and 25 to 45% on about eight of them. Fault rows cover the transfers that were scheduled during the 40 s of the fault, at 50,000/s.

| Case | Rate | Credit p50, p99 | Median machine busy |
|---|---|---|---|
| 100,000/s | All | 3.4 s, 8.9 s | 67% |
| A region cut off, in both directions or one | About 35,000/s | 11 to 12 s; 12% of the case unfinished | 72% |
| 20% of stake slow | All | 3.7 s, 10.2 s | 66% |
| 10% of machines without power | All | 3.0 s, 7.0 s | 60% |
| 0.5% loss and 10 ms of jitter | All | 1.7 s, 3.3 s | 57% |

The run ended when the machines' disks of 8 GB were full, after ten minutes and 9 MB/s each. Endorsers keep every chunk until the [first certified snapshot](snapshot-cycle-scale.md).

**The quarter network had flattered the design.** With 64 shards instead of 16, some chunk is late in most blocks. Its producer or a relay is on a machine that loses its CPU: the median chunk was
certified 384 ms after the close, and the last after 650. The block then waits for its deadline, and is final 1,000 ms after the close. That left the next segments 250 ms, so the delta queued behind them,
and more chunks were late. Under that stress committees grew, and each byte was sent 87 times.

The same machines then compared settings on commit e79f34c7, for 20 s each:

| Credit p50, p99 and share of chunks | 70,000/s | 100,000/s |
|---|---|---|
| Spare seats at 100% | 1.84 s, 3.81 s, 91% | 3.30 s, 8.5 s, 69% |
| At 60% | 1.65 s, 3.36 s, 97% | 2.80 s, 6.1 s, 72% |
| At 30% | 1.70 s, 3.13 s, 97% | 2.31 s, 4.7 s, 77% |
| At 60%, with segments that start before the parent's proposal | 1.64 s, 2.98 s, 99% | 2.40 s, 5.1 s, 81% |

## Question for the third and fourth full runs

Do fewer spare seats, earlier segments and the demotion of slow validators keep 64 shards timely, and what do the targets measure on the result?

## Third full run (commit d1fb7fb1): the machines differ

This set lost 10 to 13% of its CPU time, and needed 40% more of the network thread's time for each byte than the first. Healthy 50,000/s had a p99 of 6.5 s, and we suspected the three spare seats. On the same machines, 20 s each:

| 50,000/s | Credit p50, p99 | Stolen ms per machine and second |
|---|---|---|
| e79f34c7, spare seats at 60%, which had 3.36 s at 70,000/s on the second set | 2.7 s, 6.1 s | 399 |
| d1fb7fb1 at 30%, the default | 3.2 s, 8.6 s | 455 |
| At 60% | 3.5 s, 7.4 s | 484 |
| At 100% | 3.4 s, 9.9 s | 516 |

So the set was the main cause, and **only figures from one set are comparable.** The later commit was slower in all three rows, but also lost more time, so a regression is neither shown nor excluded.
Validators with empty disks spent 25 to 55 s on syncing 220 blocks, beside the load, and voted after 45 to 60 s.

## After the speed work (commit 2fb2d534)

A fourth set ran the first and the last commit, for 20 s each. Some of its machines lacked AVX-512, and it lost 6 to 10% of its CPU time.

| Offered | 56244733: credit p50, p99 | 2fb2d534 | Against the limit |
|---|---|---|---|
| 25,000/s | 1.51 s, 2.25 s | 1.53 s, **2.49 s**, with 366 instead of 231 ms stolen | 1.6, 1.8 times |
| 50,000/s | 3.5 s, 7.6 s | 1.83 s, 4.15 s | 2.0, 2.9 times |
| 100,000/s | 50,300/s finalized | 69,900/s finalized | A fifth of the rate |
| 50,000/s, a region cut off | | 23,300/s during the cut | |
| 50,000/s, 10% of machines without power | | 4.8 s, 20 s | |
| 100,000/s, 15% from one sender | | 55,100/s finalized | |
| 250,000/s | | 68,600/s finalized, in at most 1,285 MB | |

The ten machines were ready 54 s after their restart, two of them with empty disks. All history checks passed, and so did the audit, with a peak of 4.4 GB.
The case with slow validators did not start, because the backlog of the cut outlasted its set-up. At 50,000/s, in ms after the chunks close:

| Step | Half of the machines | 90% | Last | Worst height | Computing | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|---|---|---|
| Chunk closed | 0 | 30 | 213 | 634 | 24% | 48% | 3% | 6% | 19% | 206% |
| Chunk built | 43 | 109 | 356 | 716 | 24% | 49% | 1% | 6% | 20% | 163% |
| Witnesses received | 576 | 754 | 953 | 2,548 | 24% | 38% | 1% | 6% | 31% | 131% |
| Witnesses validated | 606 | 774 | 1,102 | 2,638 | 23% | 36% | 1% | 6% | 34% | 117% |
| Chunks certified | 450 | 584 | 760 | 1,462 | | | | | | |
| Block proposed | 663 | | | 900 | | | | | | |
| Proposal received | 762 | 800 | 1,840 | 3,271 | 33% | 29% | 1% | 5% | 32% | 107% |
| Block verified | 862 | 949 | 1,316 | 3,165 | 28% | 39% | 1% | 5% | 28% | 139% |
| Final | 994 | 1,042 | 1,861 | 3,646 | 20% | 49% | 3% | 6% | 22% | 180% |
| Chunk applied | 1,008 | 1,072 | 2,472 | 3,714 | 24% | 48% | 2% | 6% | 20% | 171% |

The two machines that were last in 15 of 17 heights were slower: 80% busy with half as many witnesses as the median machine, 12% stolen, and one hashed at half its speed.

## What stands in the way

1. **The last of 64 chunks.** The slowest producer closes 213 ms and builds 356 ms after the median, and its block waits. Prefetch moved the median chunk, and not this tail: at 25,000/s it gained nothing here. A slow producer needs a hedge, or must lose its turn before it.
2. **Packets.** The network thread takes 693 ms a second for 24 MB, and the tunnel and kernel more, against 340 ms for plain UDP in both. Fewer copies were the only lever that moved it.
3. **Without a region,** the members for each chunk: see [the design](committees-without-a-region.md).
4. **Spare seats are one constant.** Three won at 70,000/s and above. With spare CPU time, more may protect the tail; that was not measured at 25,000/s.

## Questions for a run on a quarter of the network

A machine is half busy at 25,000/s, so most of its cost is fixed. Caches and page tables of virtual machines differ from ours, so only they can answer: where do the cycles of the present code go?
How much of it is the benchmark's own, namely the sampling of threads and an emulated disk that can lose power? What do link-time and profile-guided optimization gain there?

Commit 1bdfecc7 at a quarter of 100,000/s, on one set of 25 machines, one run of 20 s each. **Five of the machines lost 25 to 69% of their CPU time,** and not always the same five, so
even this network collapsed in three of six runs. Latencies therefore say nothing about the variants, and only the costs are comparable.

| Variant | Network thread, ms per MB sent | API threads, ms | Busy ms per machine and second | Stolen | Credit p99 |
|---|---|---|---|---|---|
| Default | 18.2 | 104 | 2,338 | 347 | 2.9 s |
| The emulated disk, and samples each 25 ms, as in all earlier runs | 19.2 | 116 | 2,487 | 536 | 10.5 s |
| Fat LTO with one codegen unit; builds in 15 minutes | 17.4 | 98 | 2,207 | 423 | 4.1 s |
| Profile-guided, trained on 32 local validators | 14.9 | 92 | 2,367, for 14% more bytes | 358 | 5.3 s |
| glibc with huge pages | 17.8 | 111 | 2,331 | 413 | 7.3 s |

A profile-guided build saves about 5% of a machine, but needs two builds, a training run and `llvm-profdata`, so it is not the default. The benchmark now samples once a second, and only machines that must lose power use the emulated disk.
Page faults took 160 to 210 ms a second in the first 16 s of load, while the heaps grew, so short runs overstate the cost.

## Questions for the fifth full run

Smaller networks have hidden the tail before. With 64 shards on real machines, does passing over the slowest fifth keep chunks timely, and what do regional committees carry without a region?
The simulator is ambiguous near saturation about chunks that are built on the parent's proposal, and about two parts instead of four, so both are compared on one set of machines.

## Fifth full run

This set lost 10 to 14% of its CPU time. One run of 20 s each, with the credit p50 and p99:

| Build | 50,000/s | 70,000/s | Chunks in their own or a later block at 70,000/s |
|---|---|---|---|
| 2e85b958: the slowest fifth has no duties, standby, no repeats on clean paths | 1.53 s, 2.29 s | 2.3 s, 4.6 s | 78% |
| That with two parts instead of four | 1.51 s, 2.31 s | 1.85 s, 4.2 s | 90% |
| 5018a036: the first with prefetch in a backlog, and chunks built on the proposal | 1.54 s, 2.21 s | 3.1 s, 8.4 s, and only 58,000/s | 81% |
| That with spare seats at 70% | 1.45 s, 2.20 s | 2.2 s, 6.0 s, and 59,000/s | 90% |

With three spare seats of 48, a certificate needs the 94th percentile of its members, which takes twice as long as the median. So the slowest tenth of the machines sets the capacity, while the median one is 60% busy.
Without a region, 5018a036 carried 26,000/s on machines that were 57% busy: its planner cut chunks to 500 kB, although their certificates took 630 ms at the median almost regardless of size.

## Questions for the sixth full run

The simulator cannot tell which rule for the budget carries the most beside stolen machines, healthy and without a region. Which does, on one set? What do slow validators, a power loss and the wallet mix cost now?

## Sixth full run

One set of machines for an hour. It lost 10 to 17% of its CPU time, and several machines 30 to 46%. Each figure is one run, with the credit p50 and p99.

**The rule for the budget,** on a build between 6a4b81b9 and 6af4d046 with switches. The rate without a region is the mean of the blocks during a cut of 30 s.

| Rule | 80,000/s offered for 25 s | 50,000/s without a region |
|---|---|---|
| A certificate 1,250 ms into the height (kept) | 71,800/s; 2.9 s, 6.4 s | About 40,000/s |
| The same, without chunks that are built before finality | 71,600/s; 2.8 s, 6.3 s | |
| Never shrink after a chunk that made the next block | 78,700/s; 2.3 s, 6.1 s | About 34,000/s, with a third more CPU stolen |
| That, with segments in every backlog | 74,400/s; 3.2 s, 6.7 s | |
| The largest chunks that miss no second block | | About 39,000/s |

No rule kept the median machine over 66% busy. So the budget is no longer the limit, and building before finality showed no gain here.

**Against the code before this work,** in the order of the runs:

| Case | 1bdfecc7 | 168064c9 | Stolen ms per machine and second |
|---|---|---|---|
| 50,000/s | 1.89 s, 4.08 s; then 1.83 s, 3.82 s | 1.58 s, 2.38 s; then 1.61 s, 2.96 s | 473 and 496; 515 and 543 |
| 80,000/s offered | 59,500/s; 5.6 s, over 16 s | 76,400/s; 2.1 s, 4.6 s | 529; 436 |
| 50,000/s with 20% of stake slow, during the fault | 25.6 s, and many unfinished | 5.4 s, 20.8 s | 719; 422 |

The steps of 168064c9, in ms after the chunks close, when half, 90% and all of the machines had finished. The samples of one second cannot say what the cores did in each step.

| Step | 50,000/s | 80,000/s | Limit |
|---|---|---|---|
| Chunk closed | 0, 4, 29 | 0, 43, 126 | |
| Chunk built | 24, 43, 108 | 37, 108, 206 | |
| Witnesses received | 318, 450, 742 | 631, 863, 1,021 | About 100 |
| Witnesses validated | 335, 509, 929 | 676, 948, 1,490 | |
| Chunks certified | 378, 486, 584 | 474, 678, 939 | |
| Block proposed | 574 | 658 | |
| Proposal received | 689, 710, 1,072 | 753, 801, 1,244 | |
| Block verified | 761, 848, 1,050 | 842, 939, 1,236 | |
| Final | 918, 963, 1,260 | 1,001, 1,043, 1,547 | 385 |
| Busy and stolen ms of a machine's 4,000 | 2,107 and 515 | 2,456 and 436 | |

The last producer now closes 29 instead of 213 ms after the median. The machines that validated last lost 34 to 46% of their time, and had nearly as many witnesses as the median one.

**What stands in the way now.** Members are drawn, so slow ones cannot be avoided as producers and relays can. A committee either waits for them, or adds about three seats for each one that it leaves out. Their capacity therefore is the network's,
although the median machine is 60% busy. A fault takes the remaining margin: this set was at its limit for timely chunks at 50,000/s without any fault. From the proposal to finality takes 340 ms, against a [limit of 215](consensus-traffic.md).

The other cases of 168064c9 are in the [last section](#the-cases-of-release-050). After a power loss, the p99 rose to 10 s for 25 s once the machines returned, and they needed 80 s or more to connect to all peers.
Under overload, all shards still fall into one phase, with blocks of about 130,000 and 10,000 transfers in turn.

## Questions for the seventh full run

Only 64 shards on real machines show the tail, the reconnection of 800 validators and the drain of a backlog. Do returning validators still cost rounds, and does a backlog drain now that producers no longer check all of it?
What do the cases measure that have never run there: five minutes of load, 40 million accounts, blocks of 500 ms, a hot receiver, a one-way cut, and slow validators beside a hot shard?

## Seventh full run (commit 8e9ea9f0)

One set of machines for 45 minutes. It lost 3 to 6% of its CPU time in most cases and up to 10% in three, against 10 to 17% before. **No earlier commit ran on it, so the set and the code cannot be told apart.** The healthy path has hardly changed
since the sixth run, so the step from 76,000 to over 100,000/s is probably the set's. The [last section](#the-cases-of-release-050) has each case. These are the steps of the first 68 heights of the five-minute runs, in ms after the chunks close,
when half, 90% and all of the machines had finished.

| Step | 50,000/s | 100,000/s | 100,000/s, cold | Limit |
|---|---|---|---|---|
| Chunk closed | 0, 2, 4 | 0, 3, 12 | 0, 34, 96 | |
| Chunk built | 22, 24, 33 | 39, 42, 84 | 28, 96, 322 | |
| Witnesses received | 167, 201, 268 | 273, 355, 481 | 650, 902, 1,126 | About 100 |
| Witnesses validated | 179, 216, 390 | 292, 385, 805 | 684, 944, 1,260 | |
| Chunks certified | 253, 277, 303 | 359, 411, 484 | 472, 656, 865 | |
| Block proposed | 300 | 482 | 685 | |
| Proposal received | 390, 427, 525 | 576, 608, 781 | 757, 787, 1,129 | |
| Block verified | 473, 542, 600 | 654, 770, 878 | 835, 925, 1,084 | |
| Final | 597, 614, 688 | 809, 849, 1,042 | 988, 1,032, 1,416 | 385 |
| Busy and stolen ms of a machine's 4,000 | 1,977 and 183 | 2,598 and 216 | 2,628 and 233 | 1,370 at 100,000/s |
| Of those, the network threads | 575 | 753 | 799 | |
| Credit p50, p99 | 1.21 s, 1.75 s | 1.58 s, 3.76 s | 2.1 s, 4.9 s | 0.93 s, 1.42 s |

**What stands in the way of 1.7 s at 100,000/s.**

1. Even a timely block is final 809 ms after its chunks close, and the target leaves about 660. Witnesses take 273 to 481 ms against a limit of 100, because the network threads need 18 ms for each megabyte, against 2.8 in the kernel alone.
   From the proposal to finality takes 327 ms against 215. So a typical second has a p99 of 2.1 s, and the best one 1.85 s.
2. One block in six lacks a chunk, and 2.6% of the chunks are late. That sets the p99. Three machines that lost 30 to 39% of their time were last in 38 of 68 heights. The median of the seconds' p99 was 2.05 to 2.2 s in eight of the ten half minutes,
   and 3.2 to 3.4 s in two. We have no trace of those two, because steps are recorded for 70 s.

The first second after the step from idle had a p99 of 2.05 s, the same as the later ones. A run of 20 s on an older chain began with 2.9 to 3.5 s and ended at 1.8 s.

**Faults at 50,000/s.**

| Fault | What happened | What remains |
|---|---|---|
| A region is cut off | The network kept up, with a p99 of 5 to 8 s in each second. Two thirds of the blocks lacked a chunk, and the slowest transfer took 10.1 s | [More members](committees-without-a-region.md) on three quarters of the machines: 64% busy, as at 100,000/s when healthy, so 30% of the chunks are late |
| The same in one direction | 5.2 s. The onset had 4.6 s, and the p99 fell to 2.1 s after seven seconds before it rose again | The same |
| Power loss | The ten machines were ready 30 s after their start, and connected to all peers after 34 s instead of over 80. After their return the worst second had 3.1 s instead of 10, as seen by one of four load machines | The onset had 3.7 s, and seconds 33 to 46 of the run 3.0 to 5.0 s |
| A halt of 30 s | The first block came 4 s after the halt. The backlog of 1.5 million was gone 36 s after it, where a capacity of 104,500/s allows 27.5 s | Those 4 s, and seven seconds with small budgets. 80% of the capacity was not run |
| Slow stake beside a hot shard | Unrelated transfers had 4.5 s | One shard does not carry 15,000/s more, with or without the fault: 453,000 transfers were unfinished |

Under overload, blocks of about 230,000 and 20,000 transfers still alternate, with the median machine 60% busy. [Prefetch under congestion](backlog-drain.md) made them steadier, but finalized less.
Blocks of 500 ms came every 530 to 550 ms. A certificate and the votes take longer than that interval, so 7% of the chunks were late at 5,000/s, and 44% at 25,000/s.

**What was checked.** The load generator's own model found no mismatch in any run that finished its report. The histories of earlier cases filled the load machines' disks during the power loss, so its history check and its merged report are missing,
and its figures are from the logs of three partitions. Its audit passed, with 4.6 million transactions. The history check passed for the cold case. Neither ran on the five-minute runs, which would have cost more machine time than was left.

## The cases of release 0.5.0

These are of the seventh run. Cases start from an idle network, and a fault lasts 40 s.

| Healthy | Target | Credit p50, p99 |
|---|---|---|
| 100,000/s for 5 minutes | 1.7 s, 99.9% of chunks | 1.58 s, **3.76 s**, with 97.4% of chunks. The p99 of a typical second is 2.1 s |
| 50,000/s for 5 minutes | | 1.21 s, 1.75 s, with all chunks |
| 25,000/s over 40 million accounts, 45 s | 1.6 s | 1.12 s, 1.66 s |
| Cold accounts at 100,000/s, 15 s | 2.0 s | 2.1 s, 4.9 s |
| One account receives 10,000 of 50,000/s, 20 s | One more block, at twice those rates | 1.17 s, 1.71 s |
| 250,000/s offered for 25 s | 160,000/s | It finalizes 104,500/s |
| [Blocks of 500 ms](../docs/configuration.md) over 40 million accounts, 20 s | | 0.97 s, 2.0 s at 5,000/s; 1.5 s, 3.3 s at 25,000/s |

| Fault at 50,000/s | Target | Credit p50, p99 |
|---|---|---|
| A region is cut off; in one direction | 3.0 s | 2.8 s, 6.8 s; 2.1 s, 5.2 s |
| 10 machines lose power, and two their disks | 3.0 s, ready in 60 s | 1.5 s, 3.3 s over the whole 110 s, and 4.2 s in the worst 10 s. All are ready after 30 s |
| 20% of stake is slow, and one shard sends 15,000/s | 3.0 s | 1.9 s, 4.5 s for unrelated transfers. The hot shard is overloaded even before the fault |
| A halt of 30 s | 1.25 times the ideal drain, at 80% of the capacity | Drained in 36 s, or 1.3 times the ideal, at 48% |

The cold accounts passed the history check, and the power loss the audit. The largest process had 909 MB at 100,000/s, and 1,037 MB beside the hot shard.

**The machines decide these figures.** Their hosts took 3 to 10% of the CPU time, and up to 43% on single machines, for which drawn committees must wait. The median machine is 65% busy at 100,000/s.
A set that lost 9 to 17% carried only 76,000/s with commit 168064c9. At 50,000/s its p99 was 2.4 to 3.0 s, 2.0 s in bursts, 4.3 s with 7,500/s from one account, 4.2 s with 0.5% loss, and 21 s with 20% of stake slow.
There, `wallet-mix` at 42,000/s reached 510,000 open holds with a p99 of 4.7 to 5.6 s, and an audit took 4.1 GB.

[Later runs](time-budget-0.6.0.md) follow single chunks.
