# Stalling validators

**Problem.** With 20% of stake paused for 330 of every 370 ms, the reference network included 95.5% of chunks and
credit p99 was 21.6 s. Half of those validators' acknowledgements were timely, so they kept their duties. A longer
memory in the chain would let a faulty third exclude honest replicas (`distribution.md`).

**Design (9980648).** A validator that sees its own timers fire late sets a flag in its acknowledgement, and the proposer
marks it as late. A proposer could always mark anyone, so the flag needs no signature and the block format is unchanged.
Withholding the acknowledgement would have been simpler, but durability and reads depend on it. Proposers ignore the flags
if no timely quorum would remain, because such a block records no absence, even of stopped validators.

## Real processes

One machine that other builds shared, 32 validators, 8 shards, 3,000 transfers/s, with `SIGSTOP` on the largest validators
from the start of the load. Runs alternated, and each pair had its own workload seed.

| Stake paused, duration | Detection | Included, % | Credit p99, s |
|---|---|---|---|
| 20.4%, 120 s | Off | 98.8, 97.0, 96.2 | 3.23, 4.93, 4.34 |
| | On | 100, 100, 100 | 2.33, 2.51, 2.25 |
| 25%, 60 s, before the committee and budget changes up to 35e1b9f | Off | 96.2, 95.5, 97.3 | 6.00, 5.18, 3.63 |
| | On | 99.2, 100, 98.0 | 3.89, 2.32, 5.19 |
| All, 30 s at 1,000/s | Off | 86.9 | 28.3 |
| | On | 87.9 | 18.7 |

CPU overload did not trigger it. With all 32 validators on one core at 4,000/s, 20% of chunks were included with and
without detection, and no validator reported stalling at the end.

## Simulator

52 validators, 8 shards, four regions, 60 s from the first pause, 6 seeds. Each cell is without, then with detection.

| Stake, pause of period | Included, % | Last certificate p50, ms | Finality p99, ms |
|---|---|---|---|
| 20%, 330 of 370 ms | 99.1, 100 | 274, 174 | 920, 644 |
| 20%, 200 of 400 ms | 100, 100 | 183, 171 | 512, 507 |
| 20%, 500 of 1,300 ms | 98.5, 99.9 | 172, 169 | 775, 729 |
| 20%, 700 of 2,300 ms | 98.0, 99.5 | 170, 167 | 909, 752 |
| 40%, 330 of 370 ms | 96.6, 96.1 | 505, 484 | 1,588, 1,975 |
| All, 200 of 400 ms | 99.4, 99.2 | 452, 451 | 1,041, 1,041 |

Above a third of stake it gains nothing. The first rule, three stalls in 3 s, missed the fourth row entirely. The window is
now 8 s, and the stalls must also fill a tenth of it, so that rare short stalls do not enlarge the committees.

## Slow machines

**Problem.** On the reference network 5.5% of chunks were certified over 180 ms after the median, so nearly every block waited. Of 1,607 chunks in four runs, by the slowness of the producer's machine:

| Machines | Slowest 3 | Next 7 | Next 15 | Fastest 75 |
|---|---|---|---|---|
| Late chunks | 57% | 20% | 10% | 2.1% |
| From a witness to its endorsement at 50,000/s, ms | 161 | 109 | 72 | 51 |

Half of the late chunks were built late, and the others waited for relays or members. The chain marked at most 11 of 800 validators as absent: the rules above need delays of 100 to 150 ms in one step, and a slow machine loses less than that in each.

**Options.** A lower absolute threshold marks everyone under load, and nobody below it. A proposer's own timing is one noisy sample, and a longer memory in the chain is what a faulty third could abuse. So the validator keeps the memory, an average of its
endorsement latency, and the proposer only compares the reports. It marks those above 1.25 times the median plus 18 ms, slowest first, up to a fifth of each region. A first rule, 1.4 times plus 6 ms and a fifth of all stake, took one of three hosts from a region with full links: 37,000 instead of 49,000/s. The report replaces the flag's byte. The duration of block verification would be a more uniform sample, but marked validators may abstain from it.

**Gain by itself,** with `basalt-sim --load healthy --cloud --hosts 50`, seed 0, with the first rule and before its hosts had equal stakes. Times are ms after the median close:

| Rate | Reports | Certificates p50, p90, p99 | Proposed, p50 | Credit p50, p99 |
|---|---|---|---|---|
| 25,000/s | Off | 250, 324, 506 | 355 | 1.15 s, 1.77 s |
| | On | 231, 301, 441 | 319 | 1.13 s, 1.72 s |
| 50,000/s | Off | 370, 547, 963 | 680 | 1.54 s, 2.94 s |
| | On | 308, 439, 768 | 472 | 1.38 s, 2.77 s |

**Cost.** The others relay up to a quarter more. Producers probe the marked validators. A faulty third that reports no latency can hold up to 42% of the duties. A stopped proposer's aggregators now stay in its region, because most absent proposers are only slow.

### What else was tried against the last certificates

All on 50 cloud hosts with equal stakes, seed 0, one run each. Runs that fall into the two-block cycle vary by a second. Figures are the credit p50 and p99 in seconds.

| Change | Case | Without | With | Verdict |
|---|---|---|---|---|
| Reports, in the first 16 s of a fault | `stolen-fifth`, 50,000/s | 3.44, 7.65 | 2.86, 5.82 | Kept. Slow members, not duties, remain the limit |
| Up to 40% of a region may be slow, instead of 20% | The same | 2.86, 5.82 | 2.44, 5.05 | See the next row |
| 15 to 45%, by how slow the validator is | `stolen-fifth`, 40,000/s | 1.84, 3.82 | 1.76, 3.96 | Kept, because seven of the real network's 14 slowest machines were in one region |
| A third of the margin, with 40% | `stolen-fifth`, 50,000/s | 2.44, 5.05 | 2.92, 6.63 | No. Ordinary machines fill the share |
| The acknowledgement's lag behind its region is added to the report | `stolen-fifth`, 40,000/s | 1.76, 3.96 | 2.15, 4.81 | No. It marked 50 of 400 before the fault, and changed nothing in a healthy run |
| The proposer leaves out the last two chunks, 60 ms after the preceding certificate | Healthy, 65,000/s | 1.34, 2.04 | 1.37, 2.58 | No. An omitted chunk delays two heights of its shard by 1 s, so one in three blocks of 64 shards already moves the p99 |
| A relay's weight is at most 1.5 times the mean stake | The same | 1.30, 2.02 | 1.35, 1.99 | No gain for a weaker bound on faulty relays |
| One spare part | The same | 1.30, 2.02 | 1.47, 2.59 | No. The slow members get more bytes |

A slow block proposer is no cause: on the slowest tenth of real machines, finality followed its proposal after 306 instead of 296 ms. In the real run with stragglers, 16 of the 20 slow machines had lost their duties, and the members' capacity set the latency.

**On the reference network** (commit f7d4fa84, 25,000/s, 14% of all CPU time stolen), 2 of 270 chunks were over 180 ms behind the median, against 16 of 428 before. The last chunk closed 9 ms after the median instead of 104.
At 50,000/s the four slowest machines relayed 1 to 11 parts in 17 heights, against about 280. These are other machines than before, and other changes had landed.

### Under overload

`overload_gives_steady_blocks` failed on 3 to 4 of 5 seeds with the marks. Producers left out a marked member whose probe was late, so committees grew and chunks took three blocks. While certificates are not early, a marked validator that a recent one has is now left out only if it is silent. Without that condition, a validator that is always 300 ms late stayed in committees after one endorsement.
That changed nothing for `stolen-fifth` at 45,000/s (p99 4.21 s in both), and stragglers at 40,000/s had 4.55 instead of 4.84 s, which is within the noise.

One or two seeds still failed, and one did without any marks. The test's links carry about what it offers, and the rate halves once the network enters the two-block cycle. The marks bring that two blocks sooner, because a region there has three hosts.
A margin of 30 instead of 18 ms left one failure too, so the margin that the reference network has measured stays. With the later changes to the planner and to growth, all five seeds pass.
