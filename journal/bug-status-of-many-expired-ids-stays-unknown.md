# A status request with over 64 old expired ids stayed `unknown` on a node without their shard

Found by two models, which tested the clients and the core.

- **Symptom.** Every repeat answered `unknown` for all ids, although a replica answered `expired`.
- **Cause.** Such a node proves an absence from all chunks of the id's validity window. It refused the whole scan above 8,192 heights, and also discarded
  the decided ids when its 8 s ran out.
- **Fix.** Only the time limits a scan. It goes from the newest height, and decides each id whose window it has passed. A repeat gets further, through the
  cached fingerprints or because the client omits the decided ids.
- **Test.** `decides_the_expired_ids_that_one_scan_reaches_and_the_others_in_later_ones`.
- **Cost.** Such a request takes 8 s instead of failing at once. The fingerprints hold about 75 windows of 400 transfers a chunk, so beyond that a client
  must omit the decided ids.
