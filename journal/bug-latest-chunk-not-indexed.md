# The latest chunk of a burst was not indexed

**Found by.** A failure of `answers_from_an_archive_and_never_calls_a_used_id_expired` in CI, with `node_behind` instead of `not_retained`.

**Cause.** A full index queue dropped the newest chunk, and the index rebuilds from the store only what precedes its latest chunk. A replica that caught up
faster than it indexed therefore answered look-ups with the retryable `node_behind` until its shard's next chunk. On a running chain that is one block;
on a halted chain or a stalled shard it lasted until their recovery. The test finalizes 200 blocks at once and then none. Six other tests avoided the
overflow by hand, which had hidden the defect.

**Fix.** Each shard has its own queue, which drops its oldest chunk.

**Test.** `indexes_the_latest_chunk_of_a_burst_that_no_chunk_follows` in the gateway's `api` tests.

**The same kind in other tests.** All `api` tests raced with the index thread, and with the gateway's timeouts of 0.4 to 2 s. The harness now indexes each
chunk before it continues, and runs on a clock that advances at most 10 ms in 100 while a task or a blocking job runs. No assertion changed. Tokio's paused clock
alone was not used: it jumps to the next timeout while a socket's readiness is still undelivered.
A first version stood still on a busy runtime. Two of the Rust SDK's tests, which now use the same clock, wait in busy loops and never ended with it.
