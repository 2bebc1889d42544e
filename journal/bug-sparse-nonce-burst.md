# One sender's sparse nonces throttled the others

**Found by** a model that tested the core (core-1).

**Symptom.** After a burst of 10,536 transfers with odd nonces, another sender's 500 transfers to the same shard took 39 blocks instead of 1.

**Cause.** Only 1,024 of the burst could execute. The rest stayed in the mempools until they expired, and counted in the backlog of
their destination, which all senders share.

**Fix.** After each chunk, a replica drops the transactions of any sender with 16 or more pending ones that would exceed the limit of gaps even with the rest of
their queue. A repeated submission gets the retryable refusal that admission already had.

**First attempt.** It scanned only the senders that the chunk had. A model that tested the fix (recheck-core-2) avoided that with
batches whose first transfer expired, so that none executed.

**Test.** `burst_with_sparse_nonces_leaves_the_pool_once_its_sender_has_too_many_gaps` in the mempool.

**Cost.** A sender that later fills its gaps must submit the dropped transactions again, as the SDKs do.
