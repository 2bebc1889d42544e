# Three losses of history that no local rule prevents

A model that listed the known issues asked for a fix, an attempt or a reason for each.

## All replicas of a shard lose their disks, without an archive or a backup

Balances recover from the certified snapshot, and the history below it is lost. A chunk is stored by its replicas, and by its endorsers until a snapshot
replaces it. Blocks hold only hashes, and a state does not determine the transfers that led to it, so no algorithm can restore it. Only more copies help.
Erasure-coding all history across the validators, as snapshots are, would need a new storage protocol with handovers at every change, and is
what an archive or a backup already provides. What could be fixed was the answer: the loss is now [named exactly](bug-gaps-name-wrong-heights.md), and
[ends the retries](bug-lost-credit-details-stay-retryable.md).

## All current replicas confirm a former replica's history falsely

No proof binds the future: replicas that really store the copy can delete it a second after any proof, and the former replica cannot tell that run from an honest
one before it deletes its own. A proof of replication would only exclude relaying the sample, and liars need not relay. The only safe rule is never to delete, which
makes every validator's disk grow with every shard that it has ever stored. `protocol.archive` selects that rule. The case needs every replica of a shard to be faulty.

## A removed validator with the only copy stops before its successor has backfilled

Nobody can tell a machine that is gone from one that is offline, so `not_retained` would be false in one case, and `history_unavailable` is endless in the
other. [A release by timeout](bug-stopped-validator-never-released.md) was rejected for that reason. The error ends when the operator decides: the validator returns,
a backup is restored, or `protocol.retention_start_height` gives the heights up. Refusing every removal until the others are complete, as for rotations, was
considered. It would block the removal of a dead validator, which is when the gap exists, and does not help if the disk fails later. A removal is
[now refused](bug-release-ignores-longer-retention.md) where waiting could never move the copy.
