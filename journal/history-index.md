# Memory of an archive, and the choice of its index

## Memory

An archive of 64 shards grew by about 330 MB a day, going by the source. The history index was the obvious suspect,
but the growth was in the store: 193 logs each kept a 20-byte map entry per height. Each of the 1,350 snapshots
of a day also held a file descriptor and a part index.

A log now keeps one entry per run of consecutive keys in a segment, and reads positions from four cached index files.
Writing 4 million records raised anonymous memory by 288 KiB: 0.07 bytes per record, or 1.2 MB a day for that archive.
Each shard keeps four snapshots open.

Memory is still not constant. The index keeps about 260 bytes for each of its files, which at 25,000 transfers/s is 6 MB
a day (computed).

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
shorten it, and also remove the remaining growth of memory. That has not been built.
