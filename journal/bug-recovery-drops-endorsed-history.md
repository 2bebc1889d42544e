# A shard's recovery lost history that endorsers still had

**Found by** a model that tested the operator's tools.

**Symptoms.**

1. A backup was 27 blocks behind when a shard recovered from its certified snapshot. The chunks in between were lost, and the export stopped for good.
2. Without a backup, every outcome below the snapshot was lost.
3. With a retention, a replica with a new disk reported complete history without the chunks of pending credits, so no backup could start.

**Causes.** Only the forward replay asked endorsers, and the shard's next chunk ended their retention of the last 64 blocks. The backfill also
requested less than pruning keeps.

**Fix.** A validator answers a request for past chunks from its endorsed ones, if its blocks show them to be final. The backfill sends every third
failing request for chunks to a validator drawn by stake, and the next 24 once one has supplied any. A recovering replica asks all
validators every 4 blocks for their inventory of the shard's last 64 blocks, until it has those chunks or 1,024 blocks have passed. Each request keeps them for 12 blocks. The backfill also requests the chunks with pending credits,
their blocks, and the blocks since the oldest certified snapshot. The first two count as gaps.

**Options that I dropped.**

- Keeping chunks after every stall needs no message, but overload stalls shards often, and the endorsed chunks would exceed their bound.
- Keeping all chunks while a replica asks lets a faulty replica fill every disk. Each replica therefore holds at most two windows of 64 blocks.
- One request that kept a window for 1,024 blocks exceeded the bound on endorsed chunks in seed 1, with 213 against 184.
- At first, the search among endorsers kept the task's turn. A new archive then missed a snapshot that the validators pruned meanwhile.

**Open.** Chunks that endorsers have deleted exist only on the shard's replicas, so their loss needs an archive or a backup. No fix is possible without
storing all history on further validators, as the slices do for one state. With the same safety, each chunk would stay on some 40 endorsers
for ever, against 4 replicas today. In a young chain the endorsers' files often still hold everything, which is no promise. A replica
that restarts before it has the chunks no longer reserves them.

**Tests.** `recovered_replicas_fetch_the_chunks_below_the_snapshot_from_their_endorsers` and
`replica_with_an_empty_disk_fetches_old_chunks_whose_credits_are_pending`. Expected to fail: `history_outlasts_the_disks_of_all_replicas_without_an_archive_or_a_backup`.
`older_snapshot_does_not_displace_the_one_from_which_a_shard_recovered` relied on the loss, and now drops the endorsers' answers to keep its gap.
