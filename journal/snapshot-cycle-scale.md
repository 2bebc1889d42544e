# Snapshot cycles of large shards

The [second design](#second-design-a-clock-for-each-cycle) is built, with the changes of its review. All figures are calculated for blocks of 1 s unless stated.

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

## Second design: a clock for each cycle

The first design ignores what its traffic costs. The 183 MB of 64 shards go to 37 holders each: 433 GB, or 8.5 MB/s for each machine of the reference network over
512 blocks. At the measured 41 ms a megabyte that is 350 ms of CPU time a second, on machines whose packets already limit the rate.

**The 37 copies cannot be avoided.** Some honest validator must see each byte and compare it with the state root, because a coded piece proves only what its encoder chose.
A risk budget of their own would save the holders a seventh.

**Endorsers cannot keep coded shares under the same promise.** A quorum is the lowest that has one honest signer, and a share of 1/k needs k. With 55 of 62 seats, each
further one multiplies the risk by 13, or costs a further member, which is 2% of the main job's traffic. A subset of the signers fails likewise: the adversary picks the
signers. Members outside the certificate could drop a chunk, but they are about a tenth, and a segment is rewritten only once three quarters of it are unneeded.

So the copies stay, and only their pace changes. Each shard has a *cycle clock* in the chain state, which replaces the cycle's age in blocks in every formula: the opening of
slices, extensions, the interval and the timeout. A tick is 1,024 records, a quarter of a part. From version 5 on, a block advances the clock by the largest of:

1. One tick, as before.
2. **Load:** half a record for each transaction of the shard and each credit sent to it, so one for a transfer. An interval is 2 records of clock for each record of the snapshot, and
   the certified snapshot is at most 1.5 intervals old, so endorsers keep about 3 transfers for each record at any rate.
3. **Renewal:** while the shard has no certified snapshot of this epoch, 1/576 of the snapshot. With 256 blocks of stagger that is 14 minutes. It applies only in a block that has
   timely chunks of over 15/16 of the shards, and none of whose last 8 predecessors lacked them. A network that is short of capacity thus falls back to the earlier pace.

A block advances the clock by at most one tick for each 8 parts of a slice, and at most 8 ticks, so that an extension lasts at least 32 blocks and a holder needs at most 2 parts a block.
Which slices a certificate may name, who may sign it, and what a certified snapshot releases do not change. A wrong clock can therefore cost traffic or disk, but no data.

### Review, and what was built

A model that had not written the designs attacked both.

| Draft | Finding | Built |
|---|---|---|
| A cycle starts when its clock reaches the interval | A sender moves the clock, and so picks among about 16 seeds for the holders: 25% of the committees' draws | An early start needs a height that equals the shard modulo 16. That leaves two seeds. With at most one tick for 5 parts of a slice, holders stay under 5% of the draws |
| The timeout follows the clock | Links that cannot carry the pace would extend every slice to two-thirds of stake, time out, and start again at that pace | The timeout counts blocks. A slice with three extensions holds its clock at one tick |
| Renewal yields only to late chunks | It would add 7.5 MB/s for each machine to every measurement of the first 14 minutes, before any chunk is late | It also yields above 512 transactions for each shard and block |
| One record for each transfer | 2.2 MB/s for each machine at 100,000/s, against 1.4 before | A third of a record for each transaction and credit while a cycle runs, and a whole one between cycles. The peak stays, and the pause shrinks |

Two local rules save traffic. The first extension adds a fifth instead of half, because two silent holders need 46 seats: 44 copies instead of 55. A holder requests
its parts 300 to 450 ms after the start of a height, when the reference network's machines had 1.5 instead of 3 busy cores. Neither was measured on that network.

| 64 shards of 3.1 million accounts | Before | After |
|---|---|---|
| Last first certificate, up to 32,000 transfers/s (chain rules, holders that use all their time) | Height 3,308 | Below 900, also with one extension of every slice |
| The same at 50,000 or 100,000/s | Height 3,308 | The same: **the target of 15 minutes is missed under load**, on purpose |
| Oldest kept chunk at 100,000/s, with an hour of ids | 8 hours | 6.1 hours |
| Kept transfers for each record at 1,560, 5,000 and 8,000 a block | 4.6, 14.6, 23 | 3.5, 3.9, 4.5 |

**The disk is bounded, but not small:** 34 million transfers of 6 kB in all, for each of 64 shards, are 16 GB for the average validator. Only erasure coding over all validators
would change the factor. Members could verify a commitment to the code of each chunk, which costs them three more hashes of its body, and send each validator its piece.
Once two-thirds of stake have signed for their pieces, 3 copies would replace 50. That needs a header field, a dispersal, a certificate and a decoding recovery, and was not built.

A simulation of 220 parts certified them in under 600 blocks instead of 880, with no extension. It needed 8 minutes and 45 GB, because the checker and the disks are in memory. The highest pace
therefore follows `repair_after_blocks` when that is below 576, which lets a shard of 10 parts test it.

## Full disks

A run of the reference network halted when its machines' disks filled within the same minute. Each node had warned, and then exited with the name of a file, so no API was left to say why, and no
read was answered. Stake-proportional data fills the largest validators first, so refusing only submissions would not have helped.

| Option | Verdict |
|---|---|
| Drop the oldest endorsed chunks | They may be the only copies outside the replicas |
| Refuse submissions at a full node | Replicas with space keep accepting, and the large validators still fill and exit |
| **Below a reserve, endorse no transaction, store no slice and write no snapshot** | Built. A few such validators count as silent members. With over a third of stake, payments stop while blocks and reads continue, and resume without a restart |

Blocks still take about 40 kB a second with 64 shards, so a reserve of 1 GiB lasts seven hours (calculated). A replica that is full alone keeps storing its shard's chunks, and exits as before once the reserve is gone.

## Empty disks

An empty validator replayed up to 1,024 blocks, or the 256 to 512 after the second-newest checkpoint. Under load it managed 4 to 9 blocks a second. A peer now answers its first request with its own head
as a checkpoint, and the blocks follow by backfill, which pauses while a snapshot is downloaded. The shard remains: 183 MB without payment ids and 580 MB with an hour of them, for each of a machine's eight validators.

## Replicas that choose the next holders

The review above counted two seeds for each start. A model that wrote none of the code found more. A cycle that was certified after its interval started its successor in the block of that certificate, and the shard's
replicas aggregate the certificate. If they are all faulty, which is when a snapshot matters, they can withhold it until they like the seed. That is one draw of holders for each slice and block from the interval to the timeout:
72% as many draws as the shard's committees have with one part, and over three times as many with 16 slices. The [risk budget](committees-without-a-region.md#the-rule) allows 5.5%. Versions 3 and 4 have the same choice.

On 16 processes, the four replicas of a shard were patched to wait for a seed whose first two holder seats belonged to their coalition, which had 31% of stake. They got one in 9 of 10 cycles. Chance gives one in 10.
No slice was captured: that takes 37 seats.

| Option | Verdict |
|---|---|
| Start every cycle at a multiple of 32 blocks for each slice | It delays honest early starts by up to 512 blocks, so endorsers would keep more |
| Draw from the seed of a later block | An adversary that decides which blocks finalize knows that seed too, and each block of distance removes only about a tenth of its weight |
| Start a late cycle's successor at the timeout | A small shard with stopped holders would wait up to 80 blocks |
| **After the interval, start only every 32 blocks for each slice. A cycle whose clock reaches the interval before its last certificate loses the clock's lead** | Built for version 5. Without the second half, the certificate would select among the early starts. Cycles that finish in time are unchanged |

A late certificate now offers at most one draw in 20 blocks. The cost is that a late cycle's successor waits up to 32 blocks for each slice.

## The first snapshot under load

Above 32,000 transfers/s the first certificates take 55 instead of 15 minutes. **The bottleneck is the CPU time of packets,** and not a rule that could simply be relaxed. All figures are calculated.

| For each machine of the reference network | Needed for 15 minutes | Hardware limit |
|---|---|---|
| Snapshot parts in each direction: 433 GB in 576 blocks | 7.5 MB/s | About 100 MB/s for its tunnel |
| CPU time to move them | 310 ms a second, at the measured 41 ms a megabyte | 105 ms with plain UDP |
| CPU time to verify and store them | 90 ms a second | The same |

A machine moves 24 MB/s at 50,000/s, so those parts cost as many bytes as 16,000 transfers/s. The last set of machines had timely chunks only up to [50,000/s](time-budget.md#sixth-full-run), which leaves 34,000/s.
A higher threshold would therefore make chunks late, and so switch itself off again. Only fewer than 37 copies of a part would move it, and those [cannot be avoided](#second-design-a-clock-for-each-cycle).
With the rule, the same replicas got such a seed in 2 of 7 cycles, which fits the three or four starts that remain. Each figure is from one run of 500 blocks.
