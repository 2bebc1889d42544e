# Snapshot cycles of large shards

This is a design. Nothing of it is built, no model has attacked it, and all figures are calculated for blocks of 1 s.

## Problem

A cycle opens one part of 4,096 records every `BLOCKS_PER_PART` = 4 blocks, and the next cycle starts after 8 blocks for each part. Endorsers keep every
chunk above the certified snapshot, which at its oldest is 12 blocks for each part old. The chunks' size grows with the rate and their number with
the state, so the kept bytes grow with the product.

| One of 64 shards, with an hour of ids | 625,000 accounts, 390 transfers/s | 3.1 million accounts, 1,560 transfers/s |
|---|---|---|
| Parts of the opening state; with the ids | 153; about 570 | 763; about 2,400 |
| Snapshot with the ids, at 240 KB a part | 136 MB | 580 MB |
| First certified snapshot | 10 minutes | 51 minutes |
| Cycle | 76 minutes | 5.3 hours |
| Oldest kept chunk | 1.9 hours | 8 hours |

The pace is not a hardware limit. A holder verifies and stores a part in 2.8 ms, and now receives 60 KB/s for a slice. The limit is the sum over all shards: each
byte goes to 37 holders, and a validator with 1% of stake holds 32% of all slices. Let S be a shard's snapshot and T the cycle. The average of 800 validators receives
64 × 37 × S / (800 T) = 3 S / T, the one with 1% receives 20 S / T, and each of 12 replicas sends 3.1 S / T.

## Design

One protocol feature replaces the constant by three rules. A cycle records its pace when it starts, so running cycles keep theirs.

1. **The opening phase has a bounded length.** `get_opening_blocks` = min(4 × parts, max(512, parts / 2)), and a slice opens at its share of that.
   Shards of up to 128 parts keep today's pace, 763 parts take 512 blocks, and no shard exceeds 2 parts a block. `get_extension_blocks`, the timeout,
   `estimate_renewal_height` and `MAX_PART_DELAY_MS` follow from it. The first snapshot is certified after at most 256 blocks of stagger, 2 to write, 512 and 6:
   **12.9 minutes.** A slice has 48 parts and an extension 38 blocks, so the four extensions for a third of silent stake end at 15.5 minutes.
2. **An unprotected shard has priority.** Only a cycle without a certified predecessor of its epoch uses that pace. It costs the average validator 1.1 MB/s, the one with
   1% 7.1 MB/s and a replica 1.1 MB/s, for 183 MB of accounts. After a change of validators, the 580 MB take 20 minutes at 1.4, 9.7 and 1.5 MB/s.
   Parts travel below witnesses and votes in the peer queues. A holder that is too slow causes an extension, and so more traffic: a downloader must keep 4 requests in flight, since
   one for each round trip of 300 ms would barely reach 2 parts a block.
3. **Later cycles start by bytes, not by time.** `ShardCycles` sums the body bytes of the shard's chunks since the running or certified cycle's start. That needs a length in
   the chunk header, or `transaction_count` times a constant, which is enough for transfers. The next cycle is due once that sum reaches twice the snapshot's estimated size,
   but no earlier than today's `MIN_CYCLE_BLOCKS` and no later than today's interval. Its opening phase is half the interval that just ended, within the limits of rule 1.

Rule 3 is the usual rule of log compaction. The certified snapshot is then at most 1.5 intervals old, so **the kept chunks of a shard are at most 3 S**: 1.7 GB, linear in the state
and independent of the rate, and a recovery replays no more than that. The snapshot traffic is at most half of the chunk traffic for each copy. At 100 bytes a transfer, the cycle
is 2.1 hours instead of 5.3 hours, and costs the average validator 0.23 MB/s instead of 0.09, the one with 1% 1.6 MB/s. Today's rule would keep 4.5 GB.
The bound holds up to 480 KB of chunks a second, where the cycles reach 2 parts a block. Above that, the kept bytes grow with the rate again.

## What it does not bound

While cycles fail, endorsers must keep every chunk, because these are the only copy outside the replicas. Dropping them would lose data, and refusing to endorse would turn slow disk growth
into an outage, which `shard-recovery.md` rejected. The overdue alert stays the answer.

## Alternatives

| Option | Verdict |
|---|---|
| `BLOCKS_PER_PART` = 1 | 17 minutes with the stagger. Four times the traffic for every shard, also idle ones, and the kept bytes still grow with the product |
| Parts of 16,384 records | The same, and it changes the snapshot format and the size of a message |
| Holders keep their slices, and fetch only changed parts | 1,560 uniform transfers/s touch every account part within seconds. The holders would also be known for longer |
| Leave the payment ids out, and rebuild them from an hour of chunks | A snapshot would be a third as large, but endorsers would keep an hour more of chunks, 0.56 GB. Worth measuring after rule 3 |
| Holders receive the opening state with the genesis | The first snapshot at once, but only for the genesis, and not after a change or a restart |

## To check when it is built

- More cycles mean more holder draws: 2.6 times as many as with today's rule at this size, and fewer than the reference network has now.
- A sender that fills a shard's chunks raises the cycle rate only up to 2 parts a block.
- In the simulator: the time to the first certificate at 763 parts, with a third of stake silent; the credit p99 during the first cycles of all 64 shards; the kept bytes over three cycles; and
  the planted bug `released-chunks` across the activation.
