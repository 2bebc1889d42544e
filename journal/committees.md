# Committee size

Every transfer is checked once per committee member, so the size multiplies all CPU and bytes on the
witness path. The bound is fixed: capture at most 1e-6 a year over all shards, with a third of stake
faulty. The first four sections describe version 1, which had four sizes and allowed a factor of 4 for seed bias.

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

## Seed bias in version 1

A simulation let a third of stake try every combination of revealing and withholding up to the next
honest proposer, with duties drawn two blocks ahead. Over 1,000,000 heights it sees 2.06 seeds per height
if it ignores who proposes next, and 2.32 if it steers toward its own proposers. The factor of 4 holds.
The model does not cover an adversary that can also suppress honest proposers' blocks, by delaying them
or by recording their proposers as absent in two consecutive faulty blocks.

## The seed bias level

That gap was real. With honest blocks suppressed, every seed has a child without a reveal, and with probability
1/3 one with a faulty reveal. The tree grows by 4/3 per height for ever, and about 1.8e14 seeds capture a committee.

Version 2 gives a seed of level `l` the weight `r^l` with `r = 13/16`, and sizes its quorums for that share of the
risk. A missing reveal adds 5 and a reveal subtracts 3, so children weigh `r^5 + r^-3 / 3 = 0.976` of their parent.
`r` is within 0.03% of `2^-0.3`, and rational, which the integer tables need. A threshold-BLS beacon would have no
bias, but needs a key generation for each validator set.

| Question | Answer |
|---|---|
| Weight of a tree with the clamp at 0 | `W(l) = r^l + W(l + 5) + W(max(l - 3, 0)) / 3` gives `W(0) = 10.83`. Without the clamp it is 40.9. `W` falls with `l`, so level 0 is the worst root |
| How many trees | One per honest reveal, even if its block is then suppressed. Nothing else is unpredictable |
| Lookahead of two heights | Whether a root has a faulty child depends on the seed before it, which the adversary may have chosen. Such a tree weighs `1 + W(5) + W(0) = 18.05`, slightly over 18. But the next height then has no honest reveal, so the mean per height is at most 9.03. The factor of 18 stays; halving it would save under one seat |
| The cap | A seed at level 268 adds at most `41 * 2^-80`. The unused half of the factor pays for 2^100 such seeds a year |
| Excluded replicas | A seat is faulty with `threshold / (1 - largest excluded share)`, at most 8/21, computed for each validator set. A fixed limit of 1/32 would change the draw and cost the reference network a seat |
| A faulty proposer's other choices | The seed covers only the height and the reveal, which is verified alone with a subgroup check. Naming another proposer only selects the child without a reveal. Timestamps limit the heights per year |
| The upgrade | Levels start at 0, so seeds until the first honest reveal after the switch have only version 1's protection |

`seed_search_stays_within_the_bound_only_with_the_bias_level` searches 18 heights below 100 honest reveals, through
the production blocks and draw, with a risk setting of one capture in two heights. Its 104,667 seeds held 10 captured
committees against a bound of 50. With the tables of level 0 they held 498.

## Any prefix

With four sizes, losing a tenth of the machines moved most chunks from 71 to 153 seats. Permitting all lengths costs
little, because their captures mostly coincide: 71 seats need 61 instead of 59, including the larger seed factor.

The first plan gave each length the same binomial tail and lowered it until the exact union fit, which takes several
passes. The tables instead take one pass over the number of missing seats, and give each the lowest quorum whose
first captures use at most a fixed part of the unused risk. The sum then cannot exceed the bound.

| Part of the unused risk | Risk used | Seats that get the witness with 0, 10, 20 and 25% of stake down (9 spares, calculated) |
|---|---|---|
| 1/8 | 99% | 66, 79, 101, 119 |
| 1/16 | 92% | 66, 79, 100, 116 |
| 1/32, kept | 70% | 67, 80, 99, 116 |
| 1/64 | 45% | 67, 81, 100, 116 |
| 1/32 at level 21 | 74% | 71, 86, 107, 126 |
| 1/32 at level 268 | 94% | 124, 154, 201, 235 |

The choice hardly matters at level 0, and 1/32 leaves more for the long tables of high levels. A table takes 0.3 ms at
level 0 and 2.4 ms at level 268 in a debug build, once per level and process.

The fault threshold is derived from `committee_sizes` rather than stored. A version-1 genesis has nothing else, so a
field would have been a second mechanism.

A constant of 9 spare seats means nothing where one validator holds 400. The root of the sum of squared seat counts is
proportional to the standard deviation of the late seats. It gives 9 seats on the reference network and 5 members
among 64 equal validators, which is what version 1's estimate chose there.

Acknowledgements alone cannot say who is unreachable: a faulty proposer could leave out honest members, and the
producer would then rely on faulty ones. So the producer also pings them. In the simulator, with 330 validators, a
witness has 57 recipients, and 69 from eight blocks after a tenth loses power, none of them stopped. False records
can still hold prefixes at about 171 seats, where version 1 went to 153.

A quarter of stake that answers everything but never endorses cost 34 of 240 chunks among 48 validators, because the
estimate from omissions decays and is learned again. Remembering who does not endorse would avoid that.

One throttling test began to fail with the new message order: 3 of 12 chunks. The limit for direct sending counted
the producer's copy to itself, so a witness over 64 kB took two slow hops, and overdue credits then kept every chunk
above that size. The count is corrected. A shard whose overdue credits exceed what its links carry still gets only
one chunk in five.
