# Serving proved listings

A routed statement rested on the agreement of two nodes, so two liars, or the only archive, could omit entries that cancel. Three tests
showed that. A past balance replayed a subtree from a snapshot: 7 a second with 6.25 million accounts.

## Who assembles a proof

| Option | Result |
|---|---|
| A replica builds the whole page, and the routing node verifies it | Not built. One query, but no node can answer if an account's pointer leads from a new replica's heights into a former one's |
| The routing node downloads each chunk, as it did to check a page | Kept for heights before version 5, shard streams, and records whose transfers exceed a message. About 100 times the bytes of a record |
| **The serving node collects single records, and adds paths from its own blocks** | Each reply is verified alone, so a liar is identified and the next node continues. A routed page takes two to four round trips |

The index only suggests where a page ends and which record is its top. Pointers then fetch whatever it omitted, up to 128 records.

## Paths of the history trie

| Option | Result |
|---|---|
| A log of trie nodes | Not built. It needs its own backfill, pruning, backup format and repair after a checkpoint sync |
| Each record's own header as its anchor | Not built. One certificate check for each entry is ten times the budget of a page |
| **Each block body has the frontier before its leaf** | About 400 bytes a block. Every node of a path follows from one block at or above the record's |

## Counted batches

A routing node fetches whole deliveries, and verifies them against the `receipts_root` in its own ledger. It keeps each for 4 blocks after it
has left the inbox. The same cache supplies the credit details of the latest chunk, which are stored slightly after that chunk.

## Failures

- A page first ended at its deadline record by record. With slow blocks it then kept one of the 40 records that had arrived. The deadline now
  applies between replies.
- Following pointers to two heights below a page made `from_height` fail at the first retained height. A page can now end with the predecessor's
  chunk entry, and pruning keeps two more blocks.
- `?height=` also returns the key and the nonces, which records do not have. At first it needed no replay only while the later records showed both unchanged.
- Cursors within a height are now ordinals of their own listing, because a record does not have a transaction's index. A shard's cursor is no longer
  valid for an account's stream.

## Measurements

`cargo bench -p basalt-gateway --bench past_balances`, with 6.25 million accounts and 3,120 transfers to the shard in each block. The node and 8 clients shared 4 threads
on a machine of 32 cores whose load average was 39 to 105, so the ranges of six runs are wide. Each covers a replica, one after a snapshot sync, and a routing node.

| Past balances a second | Any account | An account with later records |
|---|---|---|
| Proof, verified by the client | 6,700 to 15,900 | 1,020 to 3,690 |
| Statement with balances | 7,200 to 18,400 | 700 to 2,080 |
| `?height=`, senders with payment ids | 7,000 to 24,700 | 610 to 2,220 |

| Page of 1,000 entries | Size | Serve | Verify |
|---|---|---|---|
| In 4 chunks, one run | 267 kB | 8.7 ms | 2.2 ms |
| In 200 chunks | 148 kB | 287 to 1,400 ms | 2.6 to 6.5 ms |

The second misses the target of 100 ms. A replica decodes each chunk and derives all its records for one path, about 2 ms at this size. Storing
each chunk's records with their trie would avoid that, for about 60 more bytes for each transfer. [Record tables](record-tables.md) now do that.

The benchmark also found that a page counted a credit as one entry, so a merchant's page of 1,000 had 20,500.
