# Reads of past heights filled the disk of a replica that had downloaded a snapshot

Found by a model that tested the core (second-core-3). 0.3.0 has it too.

**Symptom.** About 800 account reads at past heights grew the page files from 1.2 MB to 300 MB. On small disks, nodes
exited with `No space left on device`.

**Cause.** A downloaded snapshot has parts instead of pages, and each load wrote its payment set to a new page file. Reads
of past states and look-ups of old payment ids load snapshots. Only a change to the set of snapshots deleted the copies.

**Fix.** A load writes nothing. A part holds each page as consecutive bytes, so the loaded set reads its pages from the
snapshot's file, with a checksum of each in memory. One cached copy for each snapshot was rejected: a read would still
write, and again after each eviction.

**Tests.** `loads_a_downloaded_snapshot_without_writing`.

**Cost.** The first snapshot after a sync writes the whole payment set, which the installation did before. A deleted
snapshot keeps its disk space while a loaded set reads from it. No format changes.
