# A replica admitted transactions below `min_height`

**Found by.** A model that checked records of clients' requests under faults (history-7, and the gateway's share of
core-2).

**How it showed.** A replica one block behind answered `accepted` for a used payment id with other terms.

**Cause.** The allowance of two blocks, which keeps a submission from missing the next chunk, was also subtracted from
the client's height.

**Fix.** The node and the replica wait for `min_height`. The allowance applies only to the node's own head.

**Test.** `does_not_admit_a_transaction_below_min_height` in the gateway's `api` tests.

**Cost.** A submission waits until the replica has applied the block that the client has seen, for at most 1 s on each
replica.
