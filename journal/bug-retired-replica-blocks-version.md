# A retired replica blocked the activation of a version

- **Found by:** a model that fixed the changes of validators, by reading.
- **How it showed:** After a removal without a successor from a shard with three replicas, `--activate-version` was refused
  although every validator had approved.
- **Cause:** The required number of ready replicas counted retired ones, which stay in the placement and cannot approve.
- **Fix:** From version 4 only members count. Nodes of 0.3.0 validate the activation of version 4 by the old rule, so that one
  needs a successor or `--force-version`.
- **Test:** `retired_replica_without_a_successor_does_not_block_a_new_version`.
- **Cost:** A rule of version 4.
