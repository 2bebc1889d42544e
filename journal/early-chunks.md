# Chunks on the parent's proposal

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
| **Build and validate on the proposal, and endorse after finality** | 1,000 ms less the proposal's delivery: about 900 | No validity rule changes |
| Also endorse before finality | The same. The loop from finality through endorsement and aggregation takes about 200 ms, and so binds only votes of over 800 ms | Needs aggregators that follow proposals. Not built |
| Chunks that follow a certified but not yet included one | Unlimited | Rejected by calculation, below |
| Close a block before its deadline, without its slowest shard | 1,000 ms less the votes | The timeout of 600 ms is a requirement |

A late chunk costs its own transfers one block, and those of the next second one block too. Chaining, with two chunks of a shard in one block, helps only the second group. Both groups finish after about 3.2 s, so
the p99 falls only while between 0.5 and 1% of the chunks are late. It would change `previous`, whose final form depends on the including block, and the rules of grants, counting and records.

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
