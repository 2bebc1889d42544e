# Prefetch

## Problem

At 100,000/s a chunk's witness has about 1 MB and goes to 60 members. Each machine received and verified its 40 witnesses in one
burst after the chunks closed. On the reference network at 50,000/s that phase took 550 ms, with 35% of the cores idle, and the
floor of its wide-area hops is about 100 ms. Only the transactions of the last 200 ms cannot be known earlier.

## Design

No validity rule changes: a member rebuilds the canonical witness and runs the same validator.

- **Segments** have witness elements in witness encoding. The producer executes the proposed previous chunk on an overlay, so the
  leaves and hashes are already those of the parent block, and no segment repeats a hash.
- **The delta** is a byte-level list of copies and literals. It knows no witness part, so a wrong guess costs bytes and never a result.
  A copy that continues in its segment takes one byte. The offset and length of a general compressor would take about three (not measured).
- **Signatures** are cached as whole claims of key, digest and signature. A segment's key is unproved, and helps only if execution derives the same claim.
- **Each payload** uses the existing parts, relays, repairs and allowance. Segments take at most half of the relays, and 8 MiB of a member's memory.
- **Members without segments** pull them from the producer. Added members and those of a backup get the whole witness.

Payment proofs are not prefetched. New ids share one path, and old ones would need page reads for a guess.
A faulty producer can fill its share of the allowance with useless but well-formed segments, as it could with its own free transactions.

## When segments start

`basalt-sim --load healthy`, 10 s, credit p50 and p99 in seconds. The drafts differed in their minimum segment size.

| Start | 100,000/s, 3 cores | 70,000/s, 2 cores, seeds 1 and 2 |
|---|---|---|
| No prefetch | 1.27, 1.83 | 1.43, 2.02; 1.40, 1.98 |
| The previous producer pushes its body at once; unverified credits | 1.11, 1.69 | |
| The same, with credits only from the proposal | 0.98, 1.55 | 1.19, 1.90; 1.07, 1.67 |
| The previous chunk's certificate | 1.00, 1.57 | 1.30, 2.19; 1.07, 1.67 |
| **The parent's verified proposal** | 1.00, 1.57 | 1.16, 1.73; 1.14, 1.68 |

I expected the earliest start to win. But earlier segments compete with the previous delta and with block verification, which are on the
critical path. The proposal also names the exact previous chunk and credits, so no unverified word decides what is sent.

## What failed

- Segment jobs on the background lane queued ahead of admission, and transactions missed their chunks: p99 2.9 s instead of 2.0 s. They have a lane of their own.
- With the usual repair delay, members pulled nine times as many parts. A segment's delay is 100 ms longer.
- Urgent block verification gained nothing.
