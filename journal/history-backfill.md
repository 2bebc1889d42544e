# Backfill, scrubbing and complete backups

## Problem

A node stored only the heights that it had applied itself. Five faults followed from that and from
commands that reported success without checking it:

- Replacing each replica's disk in turn lost the shard's history, because each synced from a snapshot.
- An archive whose replicas were briefly down installed a snapshot, and kept the gap for ever.
- Overwritten bytes in an old chunk were never noticed, and an audit of that node was answered by its peers.
- One export without options cut a long-term backup down to its last heights.
- A restore from an outdated backup exited with status 0, and the shard stayed stalled.

## Backfill

| Option | Verdict |
|---|---|
| Forbid an archive to install snapshots | Not built. It fixes one cause of gaps, and stops an archive for good once its peers have pruned |
| Extend the follower's header chain backwards | Not built. It holds a link per chunk in memory and hashes bodies on the event loop |
| Compare the store with the retention window, and request ranges | Chosen. It needs no record of why something is missing, so one mechanism repairs sync, restore and corruption |

An answer is authenticated against the store alone, so a restart loses no progress. Three consequences shaped the store:

- **A second writer for each log.** With one, every segment written during a backfill would also hold a current
  chunk, and so stay for a whole further retention period: twice the disk use. Its fsyncs would also hold the lock
  that the consensus lane needs. The simulator's pruning limit passes unchanged with two writers.
- **An empty credit details record** for a chunk without incoming batches. Otherwise only reading a chunk tells
  whether its details are missing. Version-1 directories get those records from the backfill.
- **Gaps versus omissions.** A height without a chunk record is an omission if the next chunk's `previous` link
  skips it. That costs one read per omission and process, and needs no new file format.

The simulator's progress check opens a copy of each disk, because a read of the live store would find corruption
in place of the scrubber. Seeds 0 to 199 passed with it; they had 217 corrupted, 210 empty and 193 old disks.
The effect of a backfill on latency at full load has not been measured.

## Failed syncs

Linux marks pages clean after a failed fsync, so a restarted process read records that were not on the disk, and
its own fsync succeeded without writing them. Dropping the cache with `posix_fadvise` is only advisory, and
`O_DIRECT` is not available on every file system. Opening therefore rewrites the vote log and each unsealed segment,
at most about 32 MiB per log. With this behavior added to the in-memory file system, both new tests failed on the old
recovery code.

## Backups

Storing the retention in the manifest would not have protected existing backups, whose manifests lack it. Instead an
export deletes history only when that run asks for it. For the same reason, an archive marks its data directory.

A backup's age in seconds does not tell whether it can restart a shard: a stalled shard does not advance, so an
hour-old backup may be current. A restore therefore asks the network, unless the backup is under 64 intervals old.
