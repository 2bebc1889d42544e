# `not_retained` was given for history that former replicas had

**Found by.** A model that tested moving shards (shards-3).

**How it showed.** After all replicas of a shard were replaced, statements, look-ups and chunks answered 410 until the
successors had backfilled.

**Cause.** Only current replicas counted, and a former replica refused to answer.

**Fix.** `sources.rs` lists every node that could have the data: replicas, learners, former replicas and allowed
observers, without released validators. A route counts those that have not answered `NotRetained`, reachable or not, and
its error is final only at zero. A former replica answers a `Stored` query from its files. A node with an outdated
placement sends the plain query, and still gets `NodeBehind`.

**Test.** `asks_former_replicas_and_waits_for_those_that_are_not_released` in the gateway's `api` tests.

**Cost.** Pruned history is `history_unavailable` while a former replica is down and not removed, or runs 0.3.0. The
peer queries are additions.
