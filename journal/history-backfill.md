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

## Order of snapshots

Seed 6595, one of 10,000, failed because a new replica lacked the genesis state 30 s after the last fault. Nothing was
lost. It had every chunk after 1.2 s, but peers offered the newest missing snapshot first, so the base snapshot came
last of 24, and the deadline passed with heights 0 to 8 left. That order was wrong: the base and the chunks lead to
every state, while later snapshots only shorten a replay.

| Option | Verdict |
|---|---|
| Request later snapshots only once the base is stored | Not built. A lost base would block all others |
| A separate request for the base | Not built. A task keeps a request while it succeeds, so one failure would put the base last again |
| Peers offer the oldest range first | Not built. A snapshot whose chunk is lost cannot be authenticated, and would block all later ones |
| Peers follow the request's order, and the base leads once its chunks are stored | Chosen. A peer without the base offers the next range |

The cost: until the later snapshots arrive, a past read replays from the base instead of failing with `not_retained`.
That replay has not been timed on a long history.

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
