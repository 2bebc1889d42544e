# Where the time goes without a region, on uneven shards and under overload

[The earlier runs](time-budget.md) have the method, and the limits of 0.93 s, 1.42 s and about 335,000/s. All runs here are of the reference network. In `region-loss`, the validators of region A are stopped by a signal.

## Questions for the eighth full run

Without a region the p99 stays at 4.9 s at only 25,000/s, and nobody has traced it. Smaller networks and the simulator have hidden such tails before. On 0.6.0, which step makes each late chunk late
without a region, on uneven shards and at 100,000/s, and what do the cores do meanwhile? How long does the backlog of an overload last? Steps now name their shard, so that one chunk can be followed.

## Before the work (commit d1a81146)

One run each, in this order, on one set of machines. The hosts took 4 to 5% of the CPU time, and 30 to 59% on three to five machines. Some machines lacked AVX-512. In the first four cases the threads were sampled each 25 ms for 15 s, which costs CPU time itself.

| Case | Finalized | Credit p50, p99 | Against the limit | Late chunks | Median machine busy |
|---|---|---|---|---|---|
| 25,000/s for 20 s | All | 1.25 s, 1.86 s | 1.3, 1.3 times | None | 45% |
| 100,000/s for 30 s | 77,400/s | 6.0 s, 17.5 s | 23% of the rate | 52% | 67% |
| 100,000/s, cold, four shards at three times the mean, 30 s | 54,400/s over 55 s | 5.6 s; 4% unfinished after 25 s more | | 33% | 67% |
| 25,000/s, 50 s without a region | All | 2.1 s, 5.2 s | 2.3, 3.7 times | 17% | 65% |
| 50,000/s, 30 s without a region | 38,000/s over the case | 8.6 s; 7% of the case unfinished | | 53% | 70% |
| 200,000/s for 60 s | About 66,000/s | | 20% of the rate | 88% | 63% |

The steps, in ms after the chunks close, when half, 90% and all of the machines had finished. The shares are of all cores, from the previous row's 90% to this row's: computing, sending, idle, and threads that wait for a core.
The disk took at most 3%, and the hosts 3 to 5%. The run at 50,000/s has no such samples.

| Step | Healthy, 25,000/s | Cores | No region, 25,000/s | Cores | No region, 50,000/s | Uneven, 100,000/s | Cores |
|---|---|---|---|---|---|---|---|
| Chunk built | 14, 20, 32 | 13, 34, 48, 25% | 20, 51, 110 | 17, 40, 39, 184% | 45, 136, 346 | 68, 162, 294 | 23, 50, 23, 133% |
| Witness received | 176, 237, 490 | 19, 34, 41, 90% | 397, 526, 728 | 20, 32, 44, 182% | 1237, 1516, 2050 | 906, 1275, 1526 | 26, 42, 27, 125% |
| Witness validated | 190, 249, 598 | 11, 33, 51, 35% | 408, 563, 828 | 14, 35, 47, 74% | 1291, 1618, 2242 | 940, 1352, 1845 | 26, 41, 29, 119% |
| Chunk certified | 260, 292, 358 | 9, 24, 62, 27% | 471, 554, 652 | 11, 29, 56, 37% | 1012, 1352, 1657 | 795, 1166, 1430 | 19, 40, 37, 83% |
| Block proposed | 334, 334, 334 | 10, 31, 54, 31% | 624, 624, 624 | 14, 38, 44, 81% | 560, 560, 560 | 669, 669, 669 | 16, 30, 51, 27% |
| Proposal received | 438, 455, 615 | 26, 35, 34, 69% | 738, 760, 1090 | 25, 32, 40, 126% | 687, 777, 1362 | 762, 797, 1148 | 32, 33, 32, 94% |
| Block verified | 504, 582, 697 | 23, 37, 35, 90% | 864, 936, 1086 | 21, 33, 43, 117% | 746, 888, 1329 | 812, 904, 1215 | 21, 47, 27, 125% |
| Final | 640, 648, 851 | 12, 39, 42, 87% | 1030, 1044, 1365 | 20, 39, 36, 233% | 977, 1013, 1550 | 987, 1015, 1304 | 22, 53, 19, 192% |

Without a region, the shares include the stopped machines, which are a quarter of the cores.

**Why the last were last.** Without a region, one machine finished last in 34 of 52 heights. Its host took 52% of its time, and it had half as many witnesses as the median machine. The next ones were 79 to 83% busy, against 67%.

**What following each chunk showed,** without a region at 25,000/s:

1. **Certificates existed, and did not reach their block.** In four of 48 heights, nine in ten chunks were certified within 450 ms, and the block at 603 ms held 12 to 20 of 64. Over the case, nodes gave `certificate_late` as the cause of an omission 990 times, and `no_quorum` 40 times.
2. **One slow chunk costs all shards their lead.** The block waits until 600 ms and is final at about 1,000 ms. The next chunks then close at the height's start or after it, and a certificate takes 415 ms at the median.
3. **Timely heights are slow too.** The lead grows to 450 ms, a certificate takes about 480 ms, and the votes 430 ms. A transfer that just missed a chunk then waits 2.2 s.
4. **The onset takes 12 s.** The first late block doubles the next chunks, which are late in turn.

At 100,000/s, a chunk of two blocks' transfers takes 1,270 ms to its certificate, and all shards are in one phase. A machine then moves 35 MB in 26,000 packets each way and second. Its tunnel has one thread, which uses half a core on average, and its transmit queue drops 126 packets a second at the median.
The network threads run for 755 ms a second, and wait for a core for 1,572 ms.

The overload case then ran beside a steady 25,000/s, whose refused transfers were a backlog of their own. It therefore says little about the drain, and the case now starts its load when the overload ends.

## Questions for the ninth full run

The simulator and the trace disagree about chunks that are built on their parent's proposal, and the simulator has neither tunnels nor the real scheduler. On one set of machines, what do those chunks, vote relays,
the rules for hot shards, optional spare seats and a profile-guided build each gain? Does the backlog of an overload now end within 10 blocks?

## Ninth full run

One set of machines, all with AVX-512. Their hosts took 4 to 8% of the CPU time. Each row is one run on a new chain, in this order, with the credit p50 and p99 in seconds. The cases lasted 20, 25, 30 and 60 s, and the last column covers the 50 s of the fault.

| Build | 25,000/s | 100,000/s, and late chunks | Uneven, 70,000/s | No region, 25,000/s, and late chunks |
|---|---|---|---|---|
| d1a81146 | 1.14, 1.66 | 2.10, 5.79; 19.5% | | 1.65, 3.95; 4.9% |
| 6e67c5fe | 1.18, 1.89 | 1.73, 4.21; 2.4% | 1.41, 2.64 | 1.55, 2.70; 0.15% |
| That without chunks on the parent's proposal | 1.18, 1.73 | 1.62, 3.39; 1.3% | | 1.55, 2.70; 0.5% |
| That commit without vote relays, rules for hot shards and optional spare seats | 1.15, 1.69 | | 1.46, 2.53 | 1.50, 3.05; 0.6% |
| 6e67c5fe again, in a build whose profile did not apply | 1.16, 1.70 | 1.74, 3.63; 0.7% | | |

**None of the four variants showed a gain,** although the simulator had predicted most of them. The last row shows the noise: two runs of one commit differ by 0.2 s at 25,000/s, and by 0.6 s at 100,000/s.
From the proposal to finality took 284 and 398 ms with vote relays, healthy and without a region, and 275 and 388 ms without them.
The last build was meant to be [profile-guided](profile-guided-build.md), but its symbols did not match the profile. The gain over the first row therefore comes from the remaining changes, which this run does not separate.

On the last build, 200,000/s for a minute finalized 102,800/s. At 25,000/s after that, the p99 fell from 16.8 s to under 2 s in 12 s. Without a region, 50,000/s had 4.3 s and 14.4 s.

## Questions for the tenth full run

How does the code that stays compare with release 0.5.0, in three alternating runs on one set of machines? What does each case measure at its full length, and do the history check and the audit pass?
