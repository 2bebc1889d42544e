# Reading one record, and one past account

A verified page of 1,000 entries must take at most 100 ms. It took 290 to 1,400 ms in 200 chunks, because a replica decoded and hashed a whole chunk
for each record. An account at a past height replayed a subtree, 7 a second, after any later nonce.

## One record

| Option | Result |
|---|---|
| Offsets into the chunk and credit logs, with stored trie levels | Not built. The levels alone take 64 bytes for each record, and each item is another read |
| Tables in the index segments | Not built. Credit details arrive after their chunk, or by backfill, and a sealed segment is immutable |
| Another log of the store | Not built. A failed write of derived data would stop the node, and restores would have to know the log |
| **A table for each chunk in `index/`, in pages of 32 records with their transactions and one path** | Three small reads and about 130 hashes for a record. 152 bytes for a local transfer and a remote credit together, so about 100 for a transfer |

A thread writes the tables from the store, every 250 ms and newest first. Each value has a checksum. Without an intact table, the reader derives
the chunk as before, so the data directory keeps its version. Tables above the last stored chunk are deleted at a start, like index segments.

## The key and the nonces at a past height

| Option | Result |
|---|---|
| Revert the later nonces from the current leaf | Impossible: the floor has moved over closed gaps |
| Store each sender's authority with its record | Not built. It does not follow from a chunk, so no table could be rebuilt |
| **Apply the account's own transactions to its leaf in one snapshot part** | A routing node verifies the leaf and every record. The time grows with the account's records since the snapshot |

The first version deleted the search of the later 100 events. A test without any snapshot then failed, so that search remains as the last resort.

`proof=true` still replays one subtree, because its format is a path to the past state root. `/history` proves the balance without one.

## Measurements

`cargo bench -p basalt-gateway --bench past_balances`: 6.25 million accounts, 1,010 chunks of 3,120 transfers, and 4 threads for the nodes and the clients.
Blocks are in memory and tables in the page cache. Two runs on 32 cores, with load averages of about 310 and 40 to 150. A range covers three
reads each from a replica and a routing node, with verification. The earlier figures are from [another run](proved-listings.md#measurements), not alternated with these.

| Page, ms | Before | First run | Second run |
|---|---|---|---|
| 1,000 entries in 4 chunks | 11 | 4 to 16 | 5 to 9 |
| In 200 chunks | 290 to 1,400 | 9 to 68 | 8 to 21 |
| In 1,000 chunks | Not measured | 61 to 188 | 39 to 60 |
| 81 credits from batches of 1,560, which fill 4 MiB | Not measured | 58 to 114 | 49 to 68 |

The 188 ms were the first read of those blocks. The last row is a limit of the format: `details_hash` is a flat list, so a credit's proof has a hash for each
transfer of its batch. At 100,000 transfers/s on 64 shards a batch has about a sixtieth of that size, which was not measured.

| Past balances a second, accounts with later records | First run | Second run |
|---|---|---|
| Proof, verified by the client | 7,088 to 9,202 | 12,920 to 16,422 |
| Statement with balances | 3,954 to 4,996 | 5,976 to 7,636 |
| `?height=`, half the senders with nonces | 1,750 to 2,101 | 4,472 to 4,990 |

These accounts have up to about 25 records since their snapshot. One with a record in each of 4,096 blocks needs about four pages' time.

## Hedging on a slow link

The first page of a statement has no earlier duration to wait for, so it was requested from about three nodes, whose copies shared the link. Not hedging while
bytes arrive would let one slow node delay every page. Instead a copy that is behind, and not twice as fast, is canceled and later tried again. In virtual time, three
nodes then send under 1.3 copies, and a node that slows down or stops is still overtaken.
