# Three ways to lose the last copy of some history

A model that listed the known issues asked for a fix, an attempt or a reason for each.

## All replicas of a shard lose their disks, without an archive or a backup

Balances recover from the certified snapshot, and the history below it is lost. A chunk is stored by its replicas, and by its endorsers until a snapshot
replaces it. Blocks hold only hashes, and a state does not determine the transfers that led to it, so no algorithm can restore it. Only more copies help.
Erasure-coding all history across the validators, as snapshots are, would need a new storage protocol with handovers at every change, and is
what an archive or a backup already provides. What could be fixed was the answer: the loss is now [named exactly](bug-gaps-name-wrong-heights.md), and
[ends the retries](bug-lost-credit-details-stay-retryable.md). `history_outlasts_the_disks_of_all_replicas_without_an_archive_or_a_backup` shows it, and is expected to fail.

## All current replicas confirm a former replica's history falsely

No proof binds the future: replicas that really store the copy can delete it a second after any proof, and the former replica cannot tell that run from an honest
one before it deletes its own. A proof of replication would only exclude relaying the sample, and liars need not relay. The only safe rule is never to delete, which
makes every validator's disk grow with every shard that it has ever stored. `protocol.archive` selects that rule. The case needs every replica of a shard to be faulty.
`history_outlasts_replicas_that_all_discard_it_after_their_confirmations` shows it, and is expected to fail.

## A removed validator with the only copy stops before its successor has backfilled

Nobody can tell a machine that is gone from one that is offline, so `not_retained` would be false in one case, and `history_unavailable` is endless in the
other. [A release by timeout](bug-stopped-validator-never-released.md) stays rejected, because it would strand the copy. The first draft of this entry stopped there.
A model that tested operations then showed that the manual's own advice, to remove a node that is gone for good, never ended the error.

The removal is the missing evidence. A validator that was removed, is restricted, and has not answered a node in 300 intervals of its wait is *gone*, and reads no longer
wait for it. It is not released: if it returns, it supplies its history, like a backup that is restored later. One that has [sent anything since its removal](bug-answers-before-removal-count.md) is
still awaited, until that node restarts or `protocol.retention_start_height` gives the heights up. The test is `restricted_validator_is_gone_only_if_it_has_never_answered`.
The cost is that `not_retained` can precede such a return. A removal is [also refused](bug-release-ignores-longer-retention.md) where waiting could never move the copy.
