# Memory of an archive, and the choice of its index

## Memory

An archive of 64 shards grew by about 330 MB a day, going by the source. The history index was the obvious suspect,
but the growth was in the store: 193 logs each kept a 20-byte map entry per height. Each of the 1,350 snapshots
of a day also held a file descriptor and a part index.

A log now keeps one entry per run of consecutive keys in a segment, and reads positions from four cached index files.
Writing 4 million records raised anonymous memory by 288 KiB: 0.07 bytes per record, or 1.2 MB a day for that archive.
Each shard keeps four snapshots open.

That left an entry per file, first estimated at 7 MB a day. A second search found more:

| Growth | Size for that archive | Change |
|---|---|---|
| A descriptor of each index file | 6 MB a day (computed) | A file's name is its first height and its header has the last, so a chain of files is one *span*. Beyond 1,024 spans a shard merges the smallest neighbors |
| A run and a number for each log segment | 1.2 MB a day | Beyond 256 entries, segments with ascending keys merge into *groups*, in which a read does a binary search |
| A run of subtree roots after each empty chunk | None at peak, but tens of MB a day if half of the chunks are empty (computed) | An empty chunk stores an empty record, so the keys are consecutive |
| A descriptor of each page file, and a set of their numbers per snapshot | Up to 8 MB a day with an id window of 24 hours (computed) | Only files in use are registered, and the numbers are kept as runs |
| All activity of the account, for each page of a statement or of events | Per request | A page keeps 129 chunks, and only sums the others |
| Thinning snapshots compared every pair | CPU, every 16 blocks | Binary search |

No file format changed. A log now takes 47,067 bytes of heap with 1,000 segments and with 10,000 (`long_history` in the store's tests).
On a disk, with the dev profile and a busy machine, one log of 5, 30 and 60 days took 208, 173 and 186 kB after 200 reads. It opened in
59, 103 and 274 ms, and a random read took 92, 99 and 104 µs.

Memory was still not constant: a snapshot's summary took 329 bytes and a checkpoint 60 (measured over 1,266 each), which is 0.46 MB a day.
A gap in a log's keys costs one run, as a checkpoint does. Three options were considered:

- Spilling runs to a scratch file would bound the gaps too, but `contains` and `list_gaps` would do I/O under the lock that puts need.
- Reading summaries from the snapshot files would leave about 60 bytes each, and every backfill scan would have to change.
- A catalog file of the groups would make a start independent of history. It is a new format that must stay consistent across a power loss.

The first was then built, for summaries too: a B+ tree that evicts its pages to an unnamed file, which each start derives again.
No format changes, and a power loss cannot affect it. Scans lock the tree for one entry at a time, and the path to the newest key
stays in memory. Answering from the segments' index files was rejected, because the scan for gaps, every 5 s, would read them all.

`sparse_history` in the store's tests omits every second height of two logs, and has a snapshot every 400:

| Heights | Snapshots | Heap after reading all keys |
|---|---|---|
| 200,000 | 500 | 227,245 bytes |
| 1,000,000 | 2,500 | 226,189 bytes |

The tree is hand-written, so a review compared it with redb 5.0 on an unsynced file with a 256 KiB cache. Each inserted 100,000
ascending keys, redb with one non-durable commit per key, and then read them in a scattered order. They ran alternately, three
times, on a busy machine.

| | Paged map | redb |
|---|---|---|
| Insert, under the lock that reads need | 0.19-0.48 µs | 17-22 µs |
| Read | 3.6-6.0 µs | 6.4-8.5 µs |
| After a write fails for a full disk | Keeps the page in memory | 955 of 1,000 reads fail until it is reopened |

The last row decided: `contains` and `list_gaps` cannot fail, so with redb a full disk would abort a node instead of stopping it with
an error. `scratch_file` in the store's tests covers a full and a corrupt scratch file, and the restart after each.

Temporary lists still follow the history: a scan holds 8 bytes per snapshot of one shard, a start one directory's file names, and the
API its lists of snapshots and checkpoints. Scans and pruning still visit every run, and their CPU time was not measured.

## Sorted files against embedded stores

The workload was one shard at peak for 8,192 blocks: 390 transaction records and 780 balance records per chunk, over
625,000 accounts, with the index's record sizes. The sorted files used the index's table code. Both stores had a 16 MiB cache
and transaction keys that start with the height, which favors them. fjall had 8 MiB memtables and one batch per chunk,
and redb one transaction per 256 chunks. The three ran alternately, three times each, on a busy machine with a warm page cache.

| | Sorted files | fjall 3.1 | redb 5.0 |
|---|---|---|---|
| CPU per transfer, µs | 0.47-0.68 | 9.0-11.6 | 5.6-8.6 |
| Bytes written per transfer | 55 | 332-343 | 1,608 |
| Bytes on disk per transfer | 55 | 100-125 | 136 |
| Peak memory, MiB | 18 | 136-141 | 26-27 |
| Find a transaction, µs | 16-23 | 5-10 | 4-17 |
| All activity of an account, µs | 493-715 | 127-262 | 7-13 |

The sorted files stay. Every replica writes the index all the time, on the disk that also syncs its votes, and the
stores write 6 to 29 times as much with about ten times the CPU. Pruning deletes a file, and a corrupt file is rebuilt alone.

The stores win on statements. A search for an account reads every file of its range, about 20 µs each when cached:
7 ms per day of peak history, or 2.5 s per year by extrapolation. If that matters, merging old files into larger ones would
shorten it. That has not been built.
