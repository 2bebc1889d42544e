# A backlog of 16-leg payments aborted every replica of its shard

**Found by** a model that recorded clients' requests under load and faults.

**Symptom.** With more pending bytes than the chunk budget, and payments whose credits exceeded their grants, all replicas aborted with
`attempt to subtract with overflow` in `Backlog::estimate_bytes_per_height`. One request with zero signatures sufficed while the budget was 1 MiB,
because a batch is screened before it is verified.

**Cause.** The function subtracted the credits without a grant from the number of transactions. Both were `usize`, and were equal in kind only
while a transaction had at most one credit.

**Fix.** The share that waits for a grant is now measured in bytes. Each transaction's bytes are divided among its credits, so the waiting
bytes are a part of the total by construction. Bytes and credits have distinct types (`units.rs`), and `scale_by` takes a ratio only of
two quantities of one unit. A `saturating_sub` would have made the granted count 1, which lifts the byte limit.

**Test.** `keeps_the_byte_limit_while_credits_without_a_grant_outnumber_the_transactions` in the mempool's `tests/pool`.
