# Chunks on the parent's proposal

**Not in the product.** Commit b920157b has the design, and "Revert chunks on the parent's proposal" removes it. The next commit deletes the early chunks of 0.5.0 too. Members still accept those, for the rolling upgrade.

## Problem

A height was a serial loop: finality of `h - 1`, build, witness, validation, certificate, proposal, two votes, finality of `h`. A chunk's *window* runs from its close to its block's deadline. After a block that had waited
for its deadline, the next chunks closed at the start of their height, and had 600 ms. On the reference network without a region, at 25,000/s:

| Heights | Close, ms into the height | Certificate after the close, p50 and p90 | Result |
|---|---|---|---|
| Usual chunks of 330 kB after a block that waited | -20 to 15 | 370 to 440 ms, 410 to 510 ms | 1 to 3 late chunks in each block, so the next block waits too |
| Doubled chunks of 460 to 600 kB after a late one | -130 to 30 | 650 to 845 ms, 830 to 1,040 ms | All 64 late and doubled again, for 9 s |
| Chunks of 0.5.0 that closed on the prevotes | -280 to -480 | 460 to 530 ms | Members had the delta after 125 ms, and validated it after 280 to 340 ms |

Those early chunks were off unless most certificates were early, and so exactly when they were needed. They also required segments.

## Options

| Option | Window | Verdict |
|---|---|---|
| **Build and validate on the proposal, and endorse after finality** | 1,000 ms less the proposal's delivery: about 900 | Built and measured. No validity rule changes |
| Also endorse before finality | The same. The loop from finality through endorsement and aggregation takes about 200 ms, and so binds only votes of over 800 ms | Needs aggregators that follow proposals. Not built |
| Chunks that follow a certified but not yet included one | Unlimited | Rejected by calculation, below |
| Close a block before its deadline, without its slowest shard | 1,000 ms less the votes | The timeout of 600 ms is a requirement |

A late chunk costs its own transfers one block, and those of the next second one block too. Chaining, with two chunks of a shard in one block, helps only the second group. Both groups finish after about 3.2 s, so
the p99 falls only while between 0.5 and 1% of the chunks are late. It would change `previous`, whose final form depends on the including block, and the rules of grants, counting and records.

## What was built

A producer closed on the proposal instead of the prevotes, also without segments, and planned from the proposal's counts. Members validated during the votes, and endorsed after finality.
The first form overlapped as much as the lead allowed, up to 500 ms. The votes then took 770 instead of 440 ms in the simulator at full size without a region, which gave 10 blocks in 14 s. So the measured form had three limits:
a common lead of at most 250 ms, no early chunk after a certificate that was over 350 ms late, and none after a height of over 1,100 ms.

## Attack on paper

An endorsement signs the hash of the chunk header, which has `parent_hash`, and a block includes a chunk only with the hash of its own ancestor. A member derives the state after a proposal with the function that it applies to a final block.
It keeps the result in memory, and stores, sends or bans only if the final block has that hash. So every signature that leaves a node is one that 0.5.0 would have sent for the same witness.

| Attack | Effect |
|---|---|
| A proposer shows a block to producers, and another becomes final | Each shard wastes one chunk, and builds again with the rest of its relay allowance. That proposer could omit every chunk instead |
| A proposal with invalid signatures | The same. It cannot become final |
| A producer and a proposer make members validate twice | At most one early and one ordinary validation for each shard and height, within one relay allowance |
| A witness that is invalid on a failed proposal | No ban, and no endorsement |
| A proposal that ends an epoch or switches the version | Its next duties differ from the predicted ones, so nothing is early |
| A peer of 0.5.0 receives the new format | Whole witnesses are early only in version 6. Early deltas are unchanged |

Nobody else attacked it.

## Measured

On the reference network, commit 6e67c5fe with the design and without any early chunks, on one set of machines, one run each:

| | With | Without |
|---|---|---|
| Healthy 25,000/s: credit p50, p99 | 1.18 s, 1.89 s | 1.18 s, 1.73 s |
| A region is lost at 25,000/s: p50, p99 during the fault | 1.55 s, 2.70 s | 1.55 s, 2.70 s |
| Its late chunks, and blocks that lack a chunk | 0.15%, 3.2% | 0.49%, 9.4% |
| Healthy 100,000/s for 25 s from idle: p50, p99 | 1.73 s, 4.21 s | 1.62 s, 3.39 s |
| Its late chunks | 2.4% | 1.3% |
| Its third to eighth height: median close, in ms into the height | -245 to -298 | -74 to -107 |
| Their median certificate | 251 to 326 | 282 to 357 |
| Their p90 certificate | 532 to 740 | 376 to 582 |

In the simulator, with the credit p99 in s and the share of chunks. Each pair of values is from seeds 1 and 2:

| Case | With | Without |
|---|---|---|
| `region-loss --cloud --hosts 48 --rate 32000` | 5.3, 4.9; 87, 88% | 4.7, 3.9; 87, 93% |
| `region-loss --cloud --hosts 24 --rate 48000` | 5.9, 4.6; 88, 90% | 4.6, 4.5; 90, 92% |
| `mixed-stragglers --cloud --hosts 24 --rate 50000` | 4.2, 5.3; 92, 90% | 4.8, 4.5; 88, 88% |
| `region-loss --cloud --hosts 100`, the first form, seed 1 | 6.8; 95% | 6.1; 73% |
| A fifth of stake combines its attacks on 10 hosts, transfers/s | 29,800, 27,600 | 24,400, 27,900 |
| 50,000/s on slow links, mean rate of five seeds | 44,100/s | 41,600/s |
| Capacity that is unused in the 8 s after a halt | At most 6 s on five seeds | 7.0 s on seed 1 |

Validating before finality gave by itself 85 and 96 instead of 85 and 93% of the chunks, in the first form without a region at 60,000/s on 24 hosts.
The last three rows may be gains, but only on saturated simulated hosts and links, and none was confirmed on machines.

## Why it failed

I had calculated from the first trace that a window of 900 ms would end the cycle of doubled chunks. That assumed that a certificate takes a fixed time from its close. It does not: **a close 200 ms sooner moved the median certificate by 30 ms,
and the p90 not at all.** The probable reason is that the slowest members and relays are still busy with the segments and the block. Segments already overlap the votes, so an earlier delta only joins their queue. The simulator showed this in
its first runs, and I wrongly blamed its model of the collectors.

The cycle itself had another cause, proposers that read certificates too late. With that fixed and vote relays, the votes take about 300 ms, so even a block that waits for its deadline leaves a window of about 700 ms.

## What stands in the way

The tail of single chunks. At 100,000/s without early chunks, the median chunk was certified 350 ms after its close, but the last one of a height often 600 to 1,300 ms into it. For a late chunk, half of the members
had the witness after 190 ms and 90% after 460 ms, against 135 and 195 ms for a timely one. The last producer of a height closed up to 650 ms after the median one. No window of under 1 s covers that.

## Tests

The two tests of 0.5.0's early chunks went with them. `members_accept_an_early_delta_only_on_the_final_parent` covers what remains. Commit b920157b also doubled the 10 s of `combined_attacks_of_a_fifth_of_stake…`, because that
expected failure then passed on its seed, although runs of 20 s reached only 67 and 71%. It has its 10 s again.
