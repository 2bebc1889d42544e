# A removed validator's accepted transactions never executed

- **Found by:** a model that read [the fix for evicted replicas](bug-evicted-replica-drops-transactions.md), and reproduced in the simulator.
- **How it showed:** A replica accepted a transaction during an outbound cut, and a change removed it before the cut ended. The transaction never executed.
- **Cause:** Only current validators sent the mempool of a closed shard, and replicas ignored transactions from any other node. That
  included a removed validator that was still a replica, because no other had room.
- **Fix:** A removed validator keeps sending them. Replicas admit them like a client's for `max_expiry_blocks` after the removal, by when all have expired.
  Replicas of 0.3.0 ignore them, and so does a peer that has released the validator.
- **Test:** `transaction_of_a_validator_that_is_removed_during_an_outbound_cut_executes`, seen failing.
- **Cost:** For that time, a removed key can submit transactions without passing a reverse proxy, as it could before its removal.
