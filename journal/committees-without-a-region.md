# Committees that leave out a region

The first three sections are the draft, whose figures are calculated. [The rule](#the-rule) replaced it.

## Problem

Without a region, the reference network carries about 35,000/s, and sends each witness byte 129 times ([measurements](time-budget.md)). A prefix with a quarter of its seats absent must be long, because its
quorum assumes that the adversary chose the absent seats after the draw. A lost region is not chosen seat by seat.

## Design

A chunk may name one region whose seats its committee skips. The sequence of draws stays the same. The quorums of that sequence assume that the region has no faulty stake, so a faulty share of 1/3 becomes
(1/3) / (1 - s) for a region with the share s, which must be below 1/3. The yearly bound is divided among the tables, so whoever picks a region may use any knowledge, as with the length. It needs no recorded absence, and applies from a fault's first chunk.

| Present seats without a quarter of the stake | Today's prefixes | Without the region |
|---|---|---|
| 10 spare seats | About 118 | About 94 |
| 5 spare seats | About 101 | About 76 |

With 5 spare seats, the surviving machines would receive as many bytes at 50,000/s as all machines do at a healthy 100,000/s. Today they receive a third more.

## To check

- A change of validators can move validators between regions. The regions must be those of the epoch, which is fixed before its seeds.
- The share of the bound that the regional tables take lengthens healthy committees, by under one seat if it is half.
- The certificate must name the region, and the number of tables must stay small for a genesis with many regions.

## The rule

`Feature::RegionalCommittees`, in version 5:

1. A certificate names a prefix and at most one *skipped region*. The draws are those of the plain sequence, without the region's validators, so endorsements count in both.
2. A region can be skipped if it has at least an eighth and less than a third of the epoch's stake. That allows at most 8. Regions change only with an epoch, after the reveal wait.
3. A sequence's table assumes that everything it leaves out is honest: `p = threshold / (1 - x)`, where `x` is the share of **this shard's** replicas and the region, rounded up to 1/256.
4. The plain sequence gets 3/4 of a draw's risk, and the regions share the rest equally. Without such a region the plain sequence gets all. The risks add, so the choice may use any knowledge.
5. A regional table ends at 24 missing seats. Beyond that the plain sequence and the full committee remain, so liveness is that of version 4.
6. `m` missing seats may use one part in `8 + m / 4` of the unused risk, instead of one in 32.
7. The seed factor is 11 instead of 18: 9.03 for the [tree](committees.md#the-seed-bias-level), 1.36 for 2^100 seeds a year at the highest level, and 0.6 for slice holders.
   With longer blocks that number of seeds shrinks in proportion. Holders keep the tables of version 4, and may be drawn 5.5% as often as committees. They are drawn at most 3.1% as often.

The genesis states its fault threshold as before. A genesis with a single size keeps that size, and has no regional committees.

Present seats that give 3 spare seats, calculated for the reference network at level 0, with replicas of 1.0 to 2.2% of stake:

| Absent | None | 5% | 10% | 20% | A region of 25% |
|---|---|---|---|---|---|
| Version 4 | 50.0 | 55.8 | 62.9 | 82.1 | 96.3 |
| The factor 11 alone | 50.0 | 55.6 | 62.3 | 81.1 | 95.1 |
| Each shard's own replicas alone | 50.0 | 55.5 | 62.2 | 80.5 | 94.2 |
| The rule | 48.2 | 54.2 | 61.1 | 80.3 | **68.5** |
| Lower limit: the absent set is fixed before the seed, and has a quarter of the risk | | | 54.5 | 61.8 | 67 |

The bound has little slack, because a seat is worth 1.55 bits. Spare seats cost more: each takes 3 seats, and 4.3 without a region.

## Review

A model that had not written the rule attacked it on paper, and found no break. It lowered the holders' allowance from 10%, because an adversary can concentrate on a cycle's predictable start, where the mean of 9.03
does not apply. It also asked for the limit of rule 5: at `p` = 0.455, a table that reaches two-thirds is 2.5 times as long, and at the largest `p`, 0.62, it would exceed the independent seats.

## Measured

`basalt-sim --load region-loss --rate 50000 --hosts 48 --cores 3 --log-normal-stakes`, one run each: certificates had about 80 instead of 170 seats, and the network finalized 42,800 instead of 30,000/s during the cut. Healthy ones had up to 48 instead of 50 seats.

On the reference network, a chunk had about 68 members during a cut, against 100 before. That run finalized only 26,000/s, with machines 57% busy, because the planner of that build shrank the chunks.

The simulator's model reports the planted bug `ignored-region-stake` at the first height. The checker, which has its own draw, accepted the regional certificates of 16 real validators whose aggregators were patched to prefer them.

## Rejected

| Option | Why |
|---|---|
| Skip the validators that blocks record as absent | A proposer that knows the seed records the honest members. The record is safe only after an honest reveal. A third of stake takes over 200 blocks to reveal. Counting reveals as the bias level does yields 0.66 bits a block with 10% absent and 0.42 with 20%, so the last row would be reached after about 12 and 36 blocks |
| Skip machines instead of seats | Naming 10 of 100 machines costs 44 bits, and naming their 6 of 66 seats 26. For a scattered set, the plain prefix is already the cheaper description |
| Draw the replicas too | It saves under one seat more than rule 3, and members would hold the shard |
| Give the regions half of the risk | 0.7 seats fewer without a region, and 0.4 more always |

## A second calculation of the bound

Another model rebuilt the tables from the rule in floating point, and summed the first captures of all five sequences by a forward recursion over the seats. It found 9.026 for the weight of a tree.
For 64 shards at levels 0, 21 and 268, committees carry a yearly risk of 4.9e-7 to 6.0e-7 with four equal regions and replicas of 1.6% of stake. With replicas of an eighth and regions of 33.3, 33.3, 20 and 13.4%, it is at most 7.1e-7.
The seeds at the highest level and the slice holders add at most 1.8e-7.

## A trial on real nodes

A model that wrote none of the code read the rule, and then ran 16 processes in four or six regions. Four or five validators with 32 to 33% of stake had patched aggregators, and accepted their own certificates.
They forged when one of them was the base proposer. Each case ran once, for 50 blocks.

| Certificates | Honest nodes |
|---|---|
| Control: 68 valid ones that skip a region | Accept them, and ban nobody |
| 18 below the quorum, for the sequence and prefix that suit the signers best, also for a chunk that overpays a hold | Name the missing seats |
| 37 unanimous ones of a prefix below the shortest, with and without a skipped region | Know no such committee |
| 10 that skip a region, with quorums that ignore its stake | Name the missing seats |
| 8 that skip a region with 35% of stake | Know no such committee |

Honest nodes banned the senders. Each network then finalized a transfer and passed `audit`. A first patch also sent partial aggregates as certificates, which got the coalition banned too early, so its runs were repeated.

A trial cannot test a bound of 10^-6. Reading found no further choice of a committee: every id names a prefix of a counted sequence, and a late chunk keeps the seed of its execution height.
It did find that replicas could [choose among the draws of holders](snapshot-cycle-scale.md#replicas-that-choose-the-next-holders), which broke the allowance of rule 7.
