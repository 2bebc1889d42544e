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

## Drawing without replacement: not built

Calculated with a hypergeometric tail and a two-thirds quorum: 123 seats from 800 equal mandates, and 147
from 9,600. Log-normal stakes need the finer mandates, so the gain is 2%, against 54% from the higher quorum.

## Seed bias

`seed_bias.rs` lets a third of stake try every combination of revealing and withholding up to the next
honest proposer, with duties drawn two blocks ahead. Over 1,000,000 heights it sees 2.06 seeds per height
if it ignores who proposes next, and 2.32 if it steers toward its own proposers. The factor of 4 holds.
The model does not cover an adversary that can also suppress honest proposers' blocks, by delaying them
or by recording their proposers as absent in two consecutive faulty blocks.
