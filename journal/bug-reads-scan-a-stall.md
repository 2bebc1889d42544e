# Reads of old history took a round trip for each block and replica

- **Found by:** models that tested history, connectors and lying peers on processes.
- **How it showed:** After a stall of 1,000 blocks had left the retention, no feed passed its start, and a payment that had waited through it
  had no status. A feed of pruned heights advanced by 0.5 heights/s at a round trip of 150 ms. A replica that sent one record every 1.5 s made every past read time out.
- **Cause:** Three scans read each block of a stall: pages, credit heights and past summaries. A page read one height at a time, and asked each
  replica twice before the archive. Only a single late reply caused a penalty.
- **Fix:** After 8 blocks without a chunk, `find_next_chunk` probes at doubling distances and bisects. The result's `previous` pointer proves the rest
  empty. A page reads up to 16 small chunks ahead, and a route asks last a node that has recently lacked the height. A reader penalizes its source after 3 s in
  total, and the source of a snapshot whose records take that long.
  The SDK's feed also refills buffers that are not empty yet: pages end at different heights, so its shards took turns.
- **Rejected:** Asking a replica for the next chunk, which 0.5.0 peers would answer with an error. Skipping nodes with a known gap, which would make a
  final error rest on an old answer.
- **Test:** `feeds_statuses_and_proofs_skip_a_stall_whose_blocks_only_peers_have`, `feed_of_pruned_heights_asks_the_replicas_only_once`,
  `past_read_leaves_a_replica_that_sends_one_record_at_a_time`. They count queries, not time.
- **Measured:** In the tester's set-up, on a debug build and a busy machine, the relay advanced by 4.1 heights/s with reads in groups of 8, and by 17.2 with
  a sliding window and refilled buffers, in one run each. A status across a stall of 1,136 blocks took 2 s at the API.
- **Cost:** A page may read 15 chunks that it does not use. An honest replica is asked last for a while after a long read.
