# Committee size

Every transfer is checked once per committee member, so the size multiplies all CPU and bytes on the
witness path. The bound is fixed: capture at most 1e-6 a year over all shards, with a third of stake
faulty and a factor of 4 for seed bias.

Runs on the quarter network (192 validators, 16 shards, 24 machines of 4 cores, four regions) put the
same load on a machine as four times the rate on the reference network. Each row is one run of 15 to
25 s, so differences below about 30 ms are noise.

## Sizes

| Network, rate | Seats, quorum | Other settings | Certificate p50 / p99, ms | Witness kB/s per validator |
|---|---|---|---|---|
| Quarter, 6,250/s | 162, 109 | 60% spare parts (the baseline) | 250 / 375 | 3,236 |
| Quarter, 6,250/s | 76, 63 | 10% spares | 195 / 240 | 1,308 |
| Quarter, 25,000/s | 76, 63 | 10% spares, 58 kB parts | 395 / 505 | 4,587 |
| Quarter, 25,000/s | 58, 51 | The same | 365 / 540 | 3,613 |

The last two rows isolate the size: the smallest committee has the better median and the worse tail,
because it needs 88% of its seats and so waits for the slowest machines. The default therefore assumes
that 4% of seats are late even in a healthy network, which selects 71 seats on the reference network. A
run with 55 seats there was lost to an overlapping run and not repeated.

A small committee alone is fragile: 59 of 71 fails 68% of the time with 20% of stake late. So the genesis
permits four nested sizes and the producer chooses. A faulty producer would pick whichever size it has
captured, so the risks add. That costs 3 seats at the largest size (153 instead of 150).

Rejected: a size fixed by the chain state. A faulty proposer can steer it by omitting chunks, so it needs
the same sum, and it could not differ by shard.

The choice uses only the total stake that acknowledged on time, never who did. The draw and the quorums
ignore attendance, so false absence records can only make committees larger.

## When to grow

| Rule | Result |
|---|---|
| Grow after omissions unless the median certificate is late | At 200 Mbit/s most chunks used 104 seats and spare parts, and throughput fell to 3,000/s |
| Use the 90th percentile instead | No better: blocks just under the threshold still triggered growth |
| Also remember congestion for 8 blocks | Kept |

Growing divides the byte budget by the added copies. The first version also multiplied it back when the
committee shrank, and a throttled shard then oscillated (7 of 12 chunks included in the simulator).

## Drawing without replacement

For the reference network it was only calculated, with a hypergeometric tail and a two-thirds quorum: 123
seats from 800 equal mandates, and 147 from 9,600. Log-normal stakes need the finer mandates, so the gain is 2%,
against 54% from the higher quorum.

That missed the case in which it wins. If whole validators are drawn until the quorum is worth over a third of
all stake, capture is impossible. The cost grows with the network, while that of independent seats levels off.

| Validators | Without replacement | Independent seats |
|---|---|---|
| 64 on one machine, offered 50,000/s (`one-machine.md`) | All of it | 35,900 to 39,800/s |
| 200, 35,000/s, one run each | 8,400 seats: certificate 350 / 500 ms, credit p99 2.96 s, 5,036 kB/s | 76 seats: 340 / 560 ms, 3.01 s, 4,695 kB/s |
| 200, 6,250/s, 3 of 25 machines dead, one run each | 9,933 seats: 190 / 240 ms, 1,500 kB/s | 162 seats: 225 / 275 ms, 2,090 kB/s |

The two tie at about 200 validators, and the reference genesis gets no such size. The largest independent size stays
the last resort: with 30% of stake dead, the non-replicas of one shard may lack a quorum at every height.

The first version added a field to the genesis, which changed every chain id and stored fixture. Sizes above 4,096
seats were invalid, so they now select this draw and the format is unchanged.

**The smallest committee near capacity lost** (4f76073, removed in ebecc18). Accepting a 0.6% omission risk under
load selected 58 seats on the quarter network. At 35,000/s the run that used them most (173 of 439 chunks) included
98.0% at credit p99 4.06 s, and the run fixed at 76 seats 100% at 3.01 s. The accepted risk is now 0.1% at any load.

## Seed bias

`seed_bias.rs` lets a third of stake try every combination of revealing and withholding up to the next
honest proposer, with duties drawn two blocks ahead. Over 1,000,000 heights it sees 2.06 seeds per height
if it ignores who proposes next, and 2.32 if it steers toward its own proposers. The factor of 4 holds.
The model does not cover an adversary that can also suppress honest proposers' blocks, by delaying them
or by recording their proposers as absent in two consecutive faulty blocks.
