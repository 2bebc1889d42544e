# Storage formats

## Problem

A validator syncs before each vote and endorsement. After a power loss it must distinguish a torn
write (resume) from a corrupt synced vote (do not resume), and open a day of history quickly.

## Options

- **Append-only vote log.** Rejected without building: with one fsync, a bad last record can be either.
- **Append and a separately synced commit marker.** Rejected without building: two fsyncs a vote.
- **Two overwritten slots with a checksum and sequence number in each sector.** Chosen. A torn write
  leaves only valid sectors. It is also faster at the median, since the file size does not change.
- **Scan every segment on opening, or write an index file for each full segment.** Index files: see below.
- **Search for the next record after a corrupt header.** Rejected: client bytes could imitate a record.

## Measurements

`cargo bench -p basalt-store`, one run, ext4 on a virtual disk, warm page cache, on a 32-core machine
with other load (load average 19 to 56). Times in ms, p50 / p99:

| Synced write | 200 B | 26 kB | 200 kB |
|---|---|---|---|
| Bare append | 0.34 / 2.9 | 0.55 / 2.9 | 0.76 / 1.4 |
| Record log | 0.34 / 1.3 | 0.55 / 4.8 | 0.97 / 1.8 |
| Vote log | 0.20 / 3.5 | 0.25 / 4.0 | 0.31 / 1.2 |

Opening 86,400 records of 26 kB takes 7.6 ms with index files and 749 ms without; 100 records take
1.7 ms.

## Mistakes

- Pruning could delete the only durable value of a key that had been put again without a sync.
  It now syncs first.
- The format version of an indexed segment was not checked. The version test found it.
