# Load while much stake is missing

On the reference network, cutting off a region for 20 s left 14,000 of 25,000 transfers/s, with blocks of 0 to 10 chunks.
791 chunks were certified too late and 236 had no quorum. The blocks and metrics of that run showed four causes.

| Evidence | Cause | Change |
|---|---|---|
| The first block after the cut was recorded had 5 chunks, all early. A power loss cost 26 quorums in three blocks | A report counted members as silent only after twice the majority's latency, which under load is past the deadline. It then contradicted the records | 100 ms without an endorsement before the deadline also shows silence |
| The earliest certificate of a block took over 400 ms for ten blocks | Failed rounds put the chain behind its schedule. It gains about 100 ms per loaded block, and has no lead until then. The planner's window is then about 230 ms instead of up to 630 (calculated) | A block whose median certificate is past two-thirds of the timeout takes its actual start as its timestamp |
| About 116 validations per chunk during the cut, from the run's mean of 100 and 63 when healthy | Once the quorum is two-thirds, a spare seat costs about ten copies, so many shards took the longest prefix | The prefix maximizes its spare seats over a power of its members |
| Four blocks recorded over 500 validators as missing | Their proposers lacked acknowledgements. Two such records mark most validators as often late for 16 blocks. Also, an unreachable quarter confirmed any record up to a third | Records without a timely quorum are ignored, and only reachable members confirm a record |

The first guess was that late members were read as silent and added copies. The opposite was true: silent members were
read as late. The fewest useful recipients are also more than first estimated, about 105 of 600.

## Measurements

`basalt-sim --load region-loss --rate 20000`, transfers/s during the cut. The simulated hosts have less CPU time than real
ones, and differences of about 500/s are noise. The rows that remove one change used an exponent of 2.

| Variant | Seed 0 | Seeds 1, 2, 3 | Chunks, seeds 1 to 3 |
|---|---|---|---|
| Before | 10,650 | 13,160, 12,225, 14,157 | 85.6 to 87.2% |
| All changes, exponent 2 | 13,842 | 13,979, 13,538, 15,271 (with the extension below) | 88.7 to 90.3% |
| Without the gap | Not run | 14,010, 13,181, 14,903 | 85.1 to 86.7% |
| Without shorter prefixes | Not run | 12,435, 12,981, 13,286 | 88.2 to 90.3% |
| Without the timestamp rule | 10,461 | 13,454, 13,538, 15,271 | 88.7 to 90.3% |
| All changes, exponent 1.5, kept | 14,220 | 13,632, 13,181, 15,019 | 88.7 to 90.3% |

The timestamp rule matters only after failed rounds: it gained 32% and 11% in two of seven seeds, and little or nothing in the
others. The two changes to records were not measured alone.

| Other cases at 20,000/s, seeds 1 to 3 | Credit p99 before, s | After, s |
|---|---|---|
| Stragglers | 9.06, 7.87, 7.53 | 6.98, 6.95, 6.30 (seed 0: 6.89 before, 6.92 after) |
| Power loss | 4.73, 3.36, 3.78 | 3.95, 2.51, 3.44 |

A Monte Carlo model of 800 log-normal stakes, with 500 draws, compared exponents. Each cell has the mean recipients and the
median percentile of member latency that a certificate waits for.

| Exponent | Healthy | A quarter is unreachable |
|---|---|---|
| All spare seats | 64, 85.4 | 126, 90.2 |
| 1 | 63, 85.7 | 115, 90.4 |
| 2 | 63, 85.8 | 111, 90.8 |
| 3 | 58, 88.1 | 106, 91.5 |

At 2, a healthy committee is indifferent to its last spare seats, and the overload test had 96.5% of chunks where it
requires 97%. The first version also shortened prefixes in a network of four, which saves no copy.

## On real machines

One run each, with other changes in between. The second run's machines took twice as long to verify a block.

| Case | Before | After |
|---|---|---|
| Region cut, over the whole run | 14,040/s, 78.4% of chunks, 100 validations per chunk | 16,653/s, 88.1%, 83 |
| Its omissions: late, without a quorum | 791, 236 | 104, 106 |
| Its unfinished transfers | 325,212 | 213,095 |
| Stragglers | Credit p99 5.1 s, 94.6% of chunks | 5.3 s, 94.8% |
| Their omissions: late, without a quorum | 135, 57 | 115, 87 |
| Healthy, validations per chunk | 62.6 | 60.4 |

The simulated gain with stragglers did not appear, and shorter prefixes may have cost quorums there.

## Rejected

A proposer waited up to 90 ms past the deadline while certificates still arrived, and then started the next height later.
Stragglers had a credit p99 of 8.26, 7.16 and 7.34 s with it, which is no better, and it breaks the fixed timeout and
block interval.

## What remains

Without a region, 25,000/s load each survivor like 56,000/s load a healthy validator (calculated), which is the measured
capacity.
But bytes were not the limit in the second run: the planner shrank the median chunk from 231 to 114 kB while the median
certificate stayed at 460 to 520 ms. That time has another, unknown cause, possibly the refusal of the backlog. It is also not
known why some proposers, mostly as the region returns, lack nearly all acknowledgements and certificates.
