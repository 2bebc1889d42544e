# One account's key rotations occupied the event loop

**Found by** a model that tested under stress (stress-4).

**Symptom.** With a full queue of rotations, a replica's event loop was busy for half of the time, and the shard's latency doubled.

**Cause.** Each executed rotation scanned the sender's whole queue.

**Fix.** A queue is compared with the account's key in the state, once for each chunk.

**Test.** `removes_transactions_with_a_used_nonce_or_a_replaced_key` in the mempool checks the result. It does not measure the time.

**Cost.** None.
