# With a distant archive, the SDKs gave no statement of a pruned period

Found by a model that tested the clients (third-client-1), after the [fix that requires a second node](bug-one-node-falsifies-listing.md).

- **Symptom.** With a round trip of 70 to 110 ms to the only archive, a routed page of 160 heights took 14 to 20 s, and the SDKs' requests time out after 5 s.
- **Cause.** The check of a page reads eight blocks at a time and ends the page after 3 s. The node then loaded each entry's block again, in sequence,
  for its timestamp, and the block cache holds only 64.
- **Fix.** The node caches the timestamps of the last 16,384 blocks that it has loaded, so the check's limit bounds the page's fetches. Events and statuses use the same cache.
  A replica that still indexes heights whose blocks it has pruned checks nothing, and still took 10 to 15 s. It now fetches eight blocks at a time, and ends the page after 2 s.
- **Test.** `fetches_no_block_again_for_its_timestamp` and `page_ends_early_if_its_blocks_arrive_slowly`.
- **Cost.** About 1 MB of memory, and shorter pages beside a distant archive.
