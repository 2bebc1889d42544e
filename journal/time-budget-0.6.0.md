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

## Tenth full run

One set of machines for an hour. Their hosts took 3 to 5% of the CPU time, and 30 to 60% on three machines. Each row is a new chain, in the order of the runs, with one load generator for all builds.
The figures are the credit p50 and p99 in seconds, over 20 s, 20 or 25 s, and the 40 s of the fault.

| Build | 25,000/s | 100,000/s, and late chunks | No region, 25,000/s, and late chunks |
|---|---|---|---|
| 0.5.0 | 1.13, 1.68 | 1.74, 3.51; 6% | 1.60, 3.10; 3.1% |
| 05fc96fa | 1.19, 1.97 | 1.81, 5.06; 8% | 1.55, 2.85; 0.6% |
| 0.5.0 | 1.11, 1.65 | 1.82, 4.41; 15% | 1.70, 3.05; 3.7% |
| 05fc96fa | 1.22, 1.85 | 2.86, 7.17; 31% | 1.60, 3.55; 1.7% |
| 0.5.0 | 1.17, 1.77 | 1.77, 3.94; 7% | 1.85, 3.70; 8.3% |
| 05fc96fa | 1.22, 1.90 | 2.44, 5.98; 26% | 1.60, 2.95; 0.7% |
| 6e67c5fe without early chunks and vote relays | 1.22, 2.03 | 1.77, 4.22; 7% | |
| 05fc96fa on a chain of version 5 | 1.21, 1.81 | 3.16, 7.36; 37% | |
| d1a81146, before the work on speed | 1.17, 1.80 | 2.26, 5.78; 21% | |
| **d56ff544:** optional spare seats again, and previews only in an outage | 1.17, 1.73 | 2.37, 5.93; 25% | |

**05fc96fa was slower than 0.5.0 on a healthy network.** At 25,000/s, one or two committees grew in each block instead of 0.15, because [optional spare seats](members-in-an-outage.md#what-failed-and-wrong-guesses) had been deleted on the evidence of one run. d56ff544 restores them.

**At 100,000/s,** every build of 0.6.0 lost 14,000 to 37,000 packets a second, against 3,000 to 8,000, also d1a81146. One machine was starved. Its validators of 0.5.0 were not ready in time in two runs and kept failing their handshakes, while those of 0.6.0 stay connected
and shed stale packets. Three more runs of 20 s therefore left that machine out:

| 100,000/s without the starved machine | d56ff544 | 0.5.0 | d56ff544 |
|---|---|---|---|
| Credit p50, p99, and late chunks | 1.75, 4.70; 6% | 1.68, 4.03; 5% | 1.66, 3.32; 2% |

So the builds are level without it, and **a starved machine that stays connected probably costs 0.6.0 more than its crash would.** The mechanism was not traced. It may also explain the case without 10 machines below.

The longer cases ran once, 0.5.0 at the start of the hour and d56ff544 after 35 minutes:

| Case | 0.5.0 | d56ff544 | Against the limit |
|---|---|---|---|
| 200,000/s for 60 s | 100,000/s | 115,000/s | A third of the rate |
| 25,000/s for 30 s after that | 10.3, 30.0; the last second had 4.5 s | 1.51, 13.1; under 2 s from the 15th second | |
| Uneven, 100,000/s for 30 s | 3.8, 24.6 | 4.5, 29.8 | 21 times |
| 50,000/s, 30 s without 10 machines | 1.80, 3.40 | 2.40, **6.00** | 4.2 times |
| 50,000/s, 30 s without a region | 5.6, 14.4 | 3.75, 10.0 | 7 times |

The steps, in ms after the chunks close, when half, 90% and all of the machines had finished. The threads were sampled once a second, so the cores' work is given for the whole case, in ms of a machine's 4,000.

| Step | Healthy, 25,000/s | No region, 25,000/s (05fc96fa, third run) | No region, 50,000/s | 100,000/s | Uneven |
|---|---|---|---|---|---|
| Chunk built | 12, 14, 28 | 12, 16, 50 | 20, 61, 103 | 28, 97, 311 | 36, 135, 356 |
| Witness received | 154, 208, 597 | 273, 419, 774 | 527, 653, 750 | 870, 1,267, 1,867 | 930, 1,366, 1,687 |
| Chunk certified | 243, 272, 309 | 372, 437, 515 | 516, 642, 768 | 562, 918, 1,271 | 696, 1,128, 1,408 |
| Block proposed | 315 | 482 | 649 | 682 | 686 |
| Final | 604, 622, 964 | 882, 902, 1,352 | 981, 1,004, 1,164 | 982, 1,034, 3,351 | 984, 1,012, 1,444 |
| Busy, of that the network threads, and stolen | 1,667, 502, 171 | 2,033, 559, 201 | 2,177, 629, 170 | 2,732, 768, 174 | 2,759, 842, 167 |

Without a region, those means include the stopped machines.

Our scripts once started two networks on the same machines. Those runs are left out.

On one idle machine, `scripts/benchmark --accounts 1000000 --rate 20000 --seconds 20 --seed 7` ran three times, alternating with the first baseline. c838e27 finalized 7,700 to 8,100/s with a p99 of 38 to 43 s, and has no audit. d56ff544 finalized all with 1.24 to 1.31 s, and passed its audit.

## What stands in the way

| Case | Cause, and its measurement |
|---|---|
| No region, 25,000/s | The onset: the first 5 to 10 s have 3 to 6 s, because the first proposer or members may be lost and late chunks double. Later seconds have 2.0 to 2.3 s, since a timely block is final 880 ms after its chunks close |
| A fault at 50,000/s | Capacity. About 70 members on three quarters of the machines need 516 ms for the median certificate, and 40% of the chunks are late. Why 10 lost machines cost more than in 0.5.0 was not traced |
| 100,000/s | Bytes. A machine moves 40 MB a second each way, and half of its busy time is [packets](validator-cpu.md). The slower machines receive a witness after more than the 600 ms of the timeout |
| Uneven shards | A cold transfer has 780 witness bytes instead of 605, so the case exceeds the capacity of all shards. [70,000/s](hot-shards.md) had 2.6 s on the ninth set |
| After an overload | The pools hold [about six blocks](measured-backlog.md) of the overload's rate, and drain beside the new load |
| Overload | 90% of the chunks are late, so a shard has a chunk in every second block. [Overlapping the heights](early-chunks.md) gained nothing |
| A coalition | [62%](coalitions.md) in the simulator, and 67% with perfect defenses against its members and relays |

100,000/s did not run for five minutes. Slow stake, packet loss, a real power loss and a one-way cut did not run on 0.6.0.
