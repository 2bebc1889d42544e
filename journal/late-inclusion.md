# Late inclusion

## Problem

In version 2 a chunk had about 400 ms between its parent's finality and its deadline. When the reference network lost a region, its
machines were only 64% busy while it carried 12,000 to 13,000 of 25,000 transfers/s, with a credit p99 of 30 to 34 s. The planner
avoided omissions by shrinking chunks, and small chunks cost more: 760 witness bytes a transfer, against 660 at peak and 460
with 2 s blocks. With 2 s blocks the same code carried the full rate without a region, so the limit was the window.

## Two prototypes

Both ran on the reference network, one run a figure, without a history check. Both also had committee growth, a backup producer and no
dials to dead peers. Neither was safe.

| Case | Version 2 | Building on the parent's proposal | Late inclusion |
|---|---|---|---|
| A region is cut off, transfers/s | 13,200; 16,900 without dials | 22,700, in 1.13 s blocks | 25,200 |
| Its credit p99 | 30 s | 14.0 s | 7.5 to 8.3 s |
| 15% stragglers with hot shards, p99 | 21.8 s | 10.9 s | 8.3 s |
| Offered 75,000/s | 49,900 | 47,400 | 64,600 to 71,300 |

Building on the proposal changes no validity rule, but block verification used half of the 250 ms that it added, early witnesses
lengthened voting from 260 to 450 ms, and late chunks were still discarded. It was rejected.

## Which height a late chunk has

| Option | Consequence |
|---|---|
| The header keeps `p`, and summaries gain `i` (the prototype) | Every reader that maps a chunk to its block changes: logs, snapshots, views, indexes, statements, events, proofs, backups. A reader that is missed labels state with a height at which it was not final, and nothing fails |
| **The block holds a form with `height = i`** | Those readers stay as they are. Only execution, batch ids and payment records need `p`, and a reader that is missed fails on a hash |

The fallback form of same-block credits had already made "the endorsed header differs from the final one" a normal case.

## Expiry

With late chunks, "the head is past `expiry_height` and the transfer is absent" no longer proves that it will never execute.

| Option | Consequence |
|---|---|
| A *sealed height* per shard, `max(latest inclusion, head - 2)`, for every answer | Each absence proof needs a second header for that height's timestamp, in the gateway and both SDKs. Any verifier that is missed gives a false `expired` |
| The header commits to its last inclusion height, from its earliest expiry | Exact, but one free transaction with a tight expiry makes a chunk unincludable when late |
| **Execution evaluates deadlines at `p + 2`** | No verifier changes. A transaction loses two blocks of its validity, and an id 5 s of its hour |

A block's timestamp can jump after a halt, so the payment id rule needs a bound on time as well as on blocks. Five intervals
leave room for two blocks that each need a second round.

## Grants

Checking a late chunk against the grants of `p` needs two more grant tables in the chain state, and a reservation of their maximum.
Instead a source keeps its grants until its next inclusion, and every chunk is checked against the grants of `i`. A shard without
chunks would then hold space for good, so its grants are recomputed every four heights. A chunk that executed three or more heights
after its shard's latest one can lose its grant that way. It is then not included, which costs time only.

Dividing the remaining space among only the sources that hold nothing was wrong: with 63 holders, the 64th got all headroom and
could hold it in turn. Holders therefore count in the division with a demand of 0.

## Review before building

A model that had not written the rules read them against the code. It found no way to a double credit, a grant used twice or an early
answer, and these conditions, all of which are built:

- `covers_batch` must compare execution heights. Otherwise a chunk of `p` that is final at `p + 2` clears its source's batch of `p + 1`.
- The upper bounds on expiry and on an id's creation time stay at `p`, or a transaction could execute below the heights that a search scans.
- The rule against overtaking a batch must ignore batches that became final at or after `p`, or inclusion would depend on other chunks.
- An inbox in the order of finality is not in the order of batch ids, so execution requires ascending heights only per source.
- The set of mandatory batches is not monotonic in `i`, because a shard can stall between `p` and `p + 2`.
