# Members and producers during an outage

## Problem

Without a region, at 25,000/s, the reference network lacked 14% of its chunks, with a credit p99 of 5.2 s. We followed each chunk from its close to its block, there and in `basalt-sim --cloud`.
The simulator shows it at that rate only with 100 hosts. With 50 it recovers within 5 s, and needs 32,000/s or more.

**The limit.** A chunk needs about 62 members instead of 44, on three quarters of the machines, so each has 1.9 times the load. 25,000/s thus cost as much as a healthy 47,000/s, whose p99 is about 1.9 s.
50,000/s cost as much as 94,000/s, and those machines carried 77,000/s.

## Why chunks missed their block

| Cause | Evidence |
|---|---|
| The proposer's thread fell behind its messages | Five of 48 blocks had 12 to 23 chunks, although all were certified in time. This was the largest cause, and its fixes are in consensus |
| The doubled chunks after such a block were late too | Nine heights at the onset |
| Optional spare seats | A lead of 450 ms made four blocks look early. Committees went from 63 to 76 members, and the next eight blocks were late or incomplete |
| Members that were falsely called silent | The slowest members of late chunks counted as failed. In the simulator, 14 of 400 validators took committees from 57 to 70 members, in the heights that carried the backlog |
| Slow machines had duties again | A record counted misses only with two-thirds of all stake timely, so 5% could be demoted instead of 30%. In 21 steady heights, 8 of the 10 stragglers that had not grown came from producers on the slowest machines |
| Growth just too late | The other 5 stragglers of those heights. Trickling endorsements postponed it to about 500 ms |
| Stopped members were counted (power loss, simulator) | Probes left 800 ms before the height, and verdicts lasted 3 s. First segments always preceded the verdict, and with a long lead the chunk did too. Up to 22 of 32 committees then grew, 15 s into the fault |

These were no causes:

- **The turn cycle of version 6, and dead producers.** Backups closed all 64 chunks of the first height at 25,000/s, and no turn fell on the lost region after the third.
- **Flapping absences.** A block with hundreds of absent validators has a partial record, which counts no miss.
- **Aggregators.** They follow the first proposer that runs.
- **Clients and forwarding** were not traced. The latencies follow the blocks, and the steady seconds are now on target without a change there.

## Changes

1. **`Feature::RunningQuorums`, version 6.** A record counts misses if a quorum has signed, and over two-thirds of the *running* stake is timely: all but the validators that are absent and have not signed it. Proposers keep 70% of that stake timely.
2. **A member that has signed another certificate of the block is not silent at once.**
3. **No optional spare seats** while over a twentieth of stake is unreachable.
4. **Growth ends its wait while the added members can still make the block,** unless the network is loaded.
5. **A backup probes all validators that the latest record lacks,** except in silent regions. It is the next producer, so the verdicts precede its first segment. A producer's probes also leave sooner if its lead and the queues need that.

### The rule of version 6, attacked on paper

- **Faulty proposers.** Two in a row can make a third of stake absent, as before. To discount that third and demote two ninths more takes five in a row, one height in 243 at a third of stake. Faulty validators then hold up to 75% of the present stake instead of 50%, until the next honest block.
  Absence moves only chunk duties and adds collectors. Proposers, committees and the capture bound do not depend on it, and a shard keeps its [running candidates](producer-turns.md).
- **Honest proposers.** They discount only validators that do not sign for them. With a crashed share c, false reports leave faulty validators at most (1/3 - c) / (0.7 (1 - c)) of the timely stake, so the limit of 47% holds.
- **Probes.** A proposer that leaves out a third of 800 validators causes about 21 further pings per validator in one height (calculated). They answer, so no committee changes. A healthy network sends none.

## Gains

`basalt-sim --cloud`, one run for each cell, with the share of chunks and the credit p99 of 16 to 20 s that include the onset. The variants of a column share their state at the fault's start. The first column has 50 hosts, and the others 42 hosts and that day's changes to consensus and early chunks.

| Without a region | 32,000/s, seed 2 | 35,000/s, seed 3 | 35,000/s, seed 4 |
|---|---|---|---|
| None of the changes | 54%, 11.1 s | 68%, 7.9 s | 65%, 8.2 s |
| All | 89%, 5.0 s | 96%, 3.9 s | 91%, 5.3 s |
| All but 1 | 82%, 5.4 s | 96%, 3.9 s | 87%, 5.3 s |
| All but 2 | | | 82%, 5.4 s |
| All but 3 | | | 90%, 4.9 s |
| All but 4 | | | 84%, 5.6 s |

| Power loss | 40,000/s, seed 2 | 50,000/s, seed 2 | 50,000/s, seed 3 | 50,000/s, seed 4 |
|---|---|---|---|---|
| None of the changes | 96%, 3.4 s | 70%, 6.3 s | 93%, 4.2 s | 90%, 5.1 s |
| All | 98%, 3.2 s | 86%, 4.3 s | 96%, 3.8 s | 94%, 5.0 s |
| All but 5 | 92%, 4.0 s | | | |

The first two columns of that table have 50 hosts, and only the last probes after one record instead of two. The network is bistable, so single runs differ by more than most single changes, and only their sum is clear. Change 3 rests on the real trace.
The onset sets each p99. From the eighth second on, seed 3 had 1.9 to 2.2 s in both faults, against 3.4 to 4.7 s after a power loss and about 8 s without a region.

On one set of the reference network, with the changes to consensus and early chunks too, the p99 during 50 s without a region fell from 3.95 to 2.70 s, and the share of chunks rose from 95.3 to 99.85%. Steady seconds had 2.0 to 2.2 s.

## What failed, and wrong guesses

- **Deleting the optional spare seats** (6faf2f69). One run on one set of machines showed no loss, and 10 to 14% fewer bytes. On the next set, [three runs](time-budget-0.6.0.md#tenth-full-run) had one or two growths in each block
  instead of 0.15, and a p99 of 1.85 to 1.97 s at 25,000/s. The seats are restored.
- **I expected the longer committees to explain 50,000/s.** With no silent members and fixed spare seats, the simulated p99 only fell from 9.0 to 7.1 s.
- **Postponing a growth that cannot make its own block** changed nothing measurable.
- **A second probe of the producer by its backup,** tried together with the first record: 97.2 instead of 96.1% of chunks after a power loss, and the same p99. It risks false takeovers, and stayed out.
- **Change 4 without its exception** grew committees for a region that was merely late, which a test forbids.
- **A second backup** was not built. After a power loss it would serve 1% of the shards for three heights (calculated).

## What stands in the way

| Case | Measured | Why |
|---|---|---|
| A region, 25,000/s | 2.70 s with the onset | The first six seconds had 3.0 to 4.2 s. The first height needed a second round, and five chunks of the third were late |
| A region, 50,000/s | About 33,000/s finalized before these changes, with a median of 69 members | Capacity. The fewest members would carry about 39,000/s (calculated) |
| The same afterwards, on faster machines | A p99 of 14.4 s, with a growing backlog and 70% of the chunks | The median machine was 70% busy, and a certificate took 700 to 1,100 ms. Growth and skipped members keep the median at about 70 members instead of 62 |
| Power loss, 50,000/s | Simulated: 3.8 to 5.0 s | The onset. Committees that lose members after their probes grow at about 350 ms, and are certified up to 100 ms too late. Doubled chunks follow |
| `mixed-stragglers`, 45,000/s | Simulated: 5.4 s, against 5.2 s before | Hosts with slow disks or lossy links answer probes, but endorse 400 to 800 ms late, so up to two thirds of the committees grow. Leaving them out [costs as much](slow-members.md#what-an-oracle-gains) |

`lossy-regions` at 50,000/s has 1.8 s in the simulator. A one-way cut was not measured, and neither were these three faults on real machines.

## Tests

`stopped_validators_do_not_count_toward_the_timely_quorum_from_version_6`, `members_that_sign_other_chunks_of_a_block_are_not_replaced_after_one_miss`, `outage_ends_the_additional_spare_seats_at_once`,
`trickling_endorsements_delay_growth_only_while_it_stays_timely` and `first_segments_leave_out_stopped_validators`. The earlier time of a producer's probes has no test of its own.
