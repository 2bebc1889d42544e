# The credit overlay

With the [batch exchange](same-block-credits.md), each producer waited for every other one and proved a second witness. One late
source made every destination fall back, so credits followed their debits by a second in every case with a fault or high load. The two
forms of a chunk would also have doubled every kind of history record. Version 5 instead lets balances include the batches of the inbox.

## Rules

| Choice | Alternative |
|---|---|
| A batch counts at its destination's next chunk | At its debit: a late chunk of the destination could then decline a transfer that was sent after `credited`. Not built |
| The ledger keeps each shard's distinct credit heights | One height for each batch would add about 4,000 values to the chain state of 64 shards (calculated) |
| `inbox_root` is one hash of the whole list | A trie saves nothing, because a balance needs every entry |
| A block's history leaf has 32 zero bytes for an omitted shard | Repeating the shard's last entry would let a node move a record to a later block, and the leaf would need the chain state |
| Past credits are proved from records, and replicas store no paths | Paths and entries would add about 15 kB to each chunk of 64 shards (calculated), and change backups and the backfill |

The first encoding of a version-5 block still had `dropped_credits`, while its chunk header no longer encoded the roots that those
replace. A proposer could have put any state root under a valid certificate. Reading the fuzz target of blocks showed that, and no test did.

## Delivery

All numbers are from `basalt-sim --load`, with 160 validators and 13 shards, scaled to 64 shards, for 15 s on seeds 1 to 3. They compare
designs and are not measurements of machines. The exchange ran on version 4, so its witnesses lack the pointers of records.

One message from each source to each replica would be 50,000 a height on the reference network (calculated). Each source instead sends a batch to one
replica, which multicasts after at most 20 ms.

| Requests for missing batches | Result |
|---|---|
| 15 ms after the proposal | 53 requests in 20 healthy blocks of 32 validators: the proposal overtakes the last source's two wide-area hops |
| 60 ms after the proposal, or 10 ms after the commit | 0 to 4 requests on 8 seeds. Kept |
| Two signers in each attempt, the second after 100 ms | Read wait p99 of 116, 114 and 36 ms while 5% of stake withholds, and 533, 528 and 481 ms at 33% |
| Two signers, and six more after 50 ms | 37, 51 and 30 ms at 5%, and 167, 152 and 172 ms at 33%, with 7% more messages there |
| The 60 ms start when the proposal arrives, and not after its verification, which takes 117 ms | 119, 136 and 123 ms at 33%, but 159 ms on a further seed. Kept |
| Two signers, and six more after 25 ms | 60 to 197 ms at 33% on six seeds |
| Three signers, six more after 30 ms, and two more after another 100 ms | 81 to 136 ms on those seeds, but the further replies raised a saturated host's wait to 181 ms |
| Two signers, and nine more after 50 ms | 57 to 141 ms at 33%, and at most 138 ms on the saturated host, on eight seeds. Kept, as the smallest change that passed, of about twelve that we tried on such seeds. We did not count its further messages |

The *read wait* is the time from a node's commit until it has every counted batch. A replica needs all batches, so the slowest one decides.
Requests ask for the transfers too. Sums alone would be smaller only for a hot account, and statements need the transfers at the same time.

### Forgeries through an honest forwarder

A forwarder cannot verify a batch, and accepts one from the source's producer and one from its backup. A review found two ways in which
forgeries then displaced the real batch, so that replicas had to request it. Neither gave a wrong answer. The tests in
`batch_forwarding.rs` of the protocol crate reproduced both.

| Cause | Change |
|---|---|
| A replica kept one copy for each id and sender, so the backup's forgery made the real batch a duplicate | It keeps two different copies. The forwarder still passes on only each producer's first, or the backup could fill both |
| 16 forgeries of 256 KiB filled the forwarder's 4 MiB at each replica | Batches of at most 16 KiB have a quota of 8 MiB. Filling the rest takes about 240 more forgeries, and a height of 64 shards has 126 producers and backups for a destination (calculated) |

A cap on the bytes that a forwarder passes on for each producer was not built: 16 producers with one forgery each would pass it.
A coalition of that size can still make replicas request batches above 16 KiB, as a faulty forwarder can for any batch.

Honest traffic changes only where a replica used to drop a copy: when both a producer and its backup send a batch, and when a peer's
quota is full. The output of `basalt-sim --load CASE --hosts 12 --seconds 10 --seed 1` is identical before and after for `healthy` and `hot-shard`.

The simulator's `overlay`, `read_waits`, `delivery` and `attacks` tests pass on seeds 1 to 5, with one exception that predates the change. On seed 3,
the read wait p99 with a third of stake withholding is 158.5 ms both with and without it, against a limit of 150 ms. The last row of the table of requests fixed it.

## Against the exchange

| | Exchange | Overlay |
|---|---|---|
| Healthy, 25,000/s: credit p99, s | 1.86, 1.87, 1.83 | 1.80, 1.79, 1.79 |
| Messages per second, about | 69,200 | 56,500 |
| Bytes between regions per transfer, about | 3,990 | 3,650 |
| A tenth of the hosts lose power: credit p99, s | 3.61, 2.53, 3.66 | 2.69, 2.00, 2.80 |
| Hot shard: credit p99, s | 4.58, 4.84, 4.41 | 2.15, 2.75, 2.73 |
| Stragglers: credit p99, s | 5.69, 5.41, 5.87 | 5.54, 4.36, 4.67 |
| Offered 60,000/s: credit p99, s | 5.79, 5.31, 6.05 | 4.46, 4.15, 4.47 |
| Transfers per second there | 59,600, 58,100, 57,900 | 56,200, 55,100, 57,700 |

The read wait p99 was 0 in each case without withholding, except with stragglers (below).

The lower rate at 60,000/s came from the window: in 15 s, one block at its edge is 7%. Over 45 s on seeds 1 and 2, the exchange finalized
59,400 and 59,200/s, and the overlay 59,300 and 59,200/s. Offered 80,000/s, they finalized 71,200 and 73,800/s against 72,800 and 72,500/s.

### A saturated replica

With stragglers, the host whose CPU is five times slower had a read wait of 8 to 10 s. We assumed that its batches left the inbox before they
arrived. A trace showed that it had each block on time, and no message of the transactions' priority for 7 s: neither batches nor chunks.

| Change | Read wait p99, seeds 1 to 3 |
|---|---|
| A replica keeps forwarded batches for 32 blocks above its head, instead of 2 | 9 and 10 s (two seeds) |
| Also forward them at the witnesses' priority | 7, 8 and 9 s, because that queue was seconds long too. Dropped |
| The first change, and a simulated receiver that serves its queues in turn | 0, 0 and 0. Kept |

The transport has always received in turn (`InboundQueue::pop`), and the simulator by strict priority, so most of this wait was an error of
the model. The rest was real: with the corrected model alone, the test's 12 hosts had a p99 of 707 ms, because a replica that lagged by three
blocks dropped the batches that it needed next.

### On real processes

64 validators, 16 shards and 1 million accounts over QUIC on one idle machine with 32 cores; fbcc1ba and version 5 (376c1fe8, records
included) alternately, three runs each, every audit passing. The overlay stays.

| | Exchange | Overlay |
|---|---|---|
| 10,000/s: credit p99, ms | 1,274, 1,311, 1,271 | 1,249, 1,244, 1,250 |
| 30,000/s: credit p99, ms | 2,089, 2,085, 2,098 | 1,497, 1,510, 1,523 |
| The same: debit p99, ms | 1,542, 1,523, 1,563 | 1,497, 1,510, 1,523 |
| The same: readable p99, ms | | 1,506, 1,518, 1,534 |
| The same: witness bytes per transfer | 379 | 370 |
| 70,000/s offered: finalized per second | 55,339, 60,278, 55,580 | 60,288, 60,236, 64,324 |
| The same: credit p99, ms | 6,484, 5,204, 6,520 | 5,808, 5,103, 5,136 |
| The same: chunks included | 82%, 86%, 87% | 80%, 83%, 81% |
| CPU time of all three cases, s | 1,215, 1,169, 1,247 | 1,219, 1,212, 1,225 |

The witness shrinks although records add pointers, because the second witness is gone. The simulator's loss at saturation did not show here.

## A budget below one transaction

The activation test sets `max_chunk_bytes` to 26,000. After a restart of all nodes, the planner's lowest budget fitted no transaction, and
a shard stayed empty in 9 of 40 seeds. That does not depend on the overlay. A floor of 2 KiB fixed those seeds. [A later rule](credit-trial.md#found) replaced it.

## Limits of the simulated read waits

The simulator's inbound queues are unbounded, and rotate before decryption. The real transport pauses all priorities of a peer at 1 MiB, so on a
saturated host a batch can still wait behind that peer's witnesses. No CPU-limited real process has been measured.

## A test whose chunk was no longer late

`next_producer_waits_for_a_chunk_that_misses_its_block` delayed a witness by 700 ms, but a witness leaves up to 200 ms early. Without the second witness, the chunk was
certified at 567 to 591 ms on 4 of 24 seeds, and made its block (0.4.0 failed 1 of 60). The delay is now 800 ms, with the same assertions, and 60 of 60 seeds pass.

## Fewer multicasts of batches

On the reference network, a shard's forwarder sent about eleven multicasts a height (calculated from the counts), because its sources' batches arrive over 200 ms and each waited only 20 ms. They now wait for the one-way delay to the
farthest region, from 20 to 50 ms. From `basalt-sim --load healthy --cloud --hosts 50 --rate 50000 --seconds 10`, one run each; the middle row also has other changes:

| Longest wait | Multicast messages a second | Requests to peers a second | Credit p99, s |
|---|---|---|---|
| 20 ms | 5,950 | 26 | 1.85 |
| **50 ms** | 3,930 | 77 | 1.78 |
| 80 ms | 3,240 | 107 | 1.81 |

With 80 ms, replicas requested over 1% of their batches in a test on one of five seeds. With 50 ms that test passed on 25.
