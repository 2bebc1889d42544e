# An evicted replica dropped the transactions that it had accepted

**Found by.** A model that checked the promises.

**How it showed.** A replica accepted transactions during an outbound cut and was replaced. They never executed, although no process had stopped.

**Cause.** Closing a shard dropped its mempool, and replicas ignored transactions from other validators than replicas.
The simulator's check of accepted transactions exempted a closed shard, like a restart, and no longer does.

**Fix.** The node keeps that mempool, and sends one batch for each block to a random current replica until the
transactions expire. A replica admits transactions of other validators like a client's, so they gain no privilege.
Replicas of 0.3.0 ignore them. A [removed validator](bug-removed-validator-drops-transactions.md) sent none at first.

**Test.** `transaction_of_a_replica_that_is_evicted_during_an_outbound_cut_executes` in the simulator.

**Cost.** A former replica cannot see executions, so it sends up to 4,096 transactions for each block for up to `max_expiry_blocks`.
