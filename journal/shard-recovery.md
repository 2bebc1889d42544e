# Recovering a shard without its replicas

## Problem

Only a shard's twelve replicas, about 1.6% of stake, stored its balances. Endorsers deleted a chunk 64 blocks after three replicas had claimed to store it.
Those few validators could therefore destroy a shard, far below the third of stake that every other promise tolerates.

## Options

| Design | Verdict |
|---|---|
| Replicas erasure-code each snapshot by stake, and two-thirds sign for their pieces | Three copies, but a piece proves only the encoder's commitment. Wrong data would show after the old snapshot is deleted |
| A committee verifies and re-encodes first | Safe and far less disk, but it needs the same downloads, plus coding, dispersal and a second certificate. Chunk bodies stay as exposed |
| At least 39 stake-drawn replicas for each shard | A validator with 1% of stake would execute a third of all shards |
| **Random holders keep plain slices, and endorsers keep the later chunks** | Chosen. Snapshot parts and chunks already prove themselves, so one honest signer is enough |

Only the last was built.

## Review of the draft

The draft of the chosen design was reviewed against the code by a model that had not written it. Its core held: parts verify alone, a body has its incoming batches,
an endorsed chunk converts to its finalized form, and an endorser syncs before it signs. These points changed.

| Draft | Finding | Built |
|---|---|---|
| Recovery reads each chunk's signers from its block | That needs the seed, the excluded replicas and the quorum table of an old execution height, and a wiped node has skipped those blocks by a checkpoint | Validators report the heights that they endorsed, in a 1 KiB bitmap. False claims cost one timeout each |
| Headers come from blocks | A wiped node would download every block, with all shards' headers | Any validator answers the existing request for a shard's headers from its blocks |
| Slice 0 carries the pending outgoing batches | Endorsers already keep a chunk until its batches are applied, and validators do not retire yet | Dropped, and tested. Retiring a validator must wait for these chunks, and for its slices |
| A chain parameter of 4,096 blocks, at least the payment id window | A small shard would wait an hour for protection, and a large one would have unbounded traffic | No parameter: 4 blocks for each part. The reference shard gets 4,544 blocks, and a small one is protected within 10 |
| 71 seats download at first | In a healthy network the 39 seats of the shortest prefix certify | The fewest that can certify, 37 holders instead of 65. Growth covers failures |
| Holders grow without a limit | Replicas that serve parts and never aggregate would make every validator download | Growth ends at two-thirds of stake, whose honest members exceed a third |
| Always 16 slices | A shard of one part would cost 16 certificates | At least 16 parts in a slice |
| Each validator skips one slice of one shard | It hides nothing in a small network, where a shard has one slice, and there it removes honest signers. At 1% of stake a validator holds 32% of the slices anyway | Dropped, and the share is documented |
| A shard without a certificate is suspended, and gets three learners | Suspension turns slow disk growth into an outage, and one bug would stop every shard. A shard's chunks add about 7 MB an hour to the average validator (computed) | An alert. Compaction keeps one such shard from pinning the other shards' chunks |
| The holder draws enter `draws_per_capture` | A captured slice loses nothing while a replica lives | Quorum tables are unchanged. At the reference size the 16 draws a cycle add 0.35% to the yearly bound; a one-part shard adds 3% |
| An unfinished cycle is replaced after one interval | See below | After one interval and eight extensions |

## What failed

- The first version replaced a cycle after two intervals. A simulator seed with 30% of stake down needed three extensions, and showed that a shard of 15 parts would
  always be replaced before its fourth. The timeout now counts extensions, and an extension adds at least three holders.
- A replica that was still syncing blocks saw only offers above its head, and turned to the holders although its peers were healthy. It now waits until it has caught up.

## Measurements

Each is one run, with a development build on a busy machine.

| Setting | Result |
|---|---|
| 16 processes, 4 shards of 625,000 accounts, 500 ms blocks, 300 transfers/s | The first snapshots (153 parts, 9 slices) were certified between heights 593 and 654. Verifying and storing a part took 2.8 ms |
| The four replicas of one shard were killed and wiped at height 671 | They voted again after 3.8 s, having replayed 670 chunks. All 126,107 transfers were credited, and 41,159 balances matched the load generator's model. The slowest credit took 12.6 s |
| Simulator: 384 validators with uneven stake, 32 shards of one part | The first snapshot was certified at height 7, with 36 initial holders. Its 12 replicas then withheld parts for 200 blocks and were wiped. The shard had a new chunk 4.3 s later |

With endorsers that ignore the certified snapshot, the shard never returns from that last scenario's scripted form. That is the planted bug `released-chunks`.
The cost on 800 validators is computed, not measured.
