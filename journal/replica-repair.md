# Replica repair

## Problem

A shard with fewer than three running replicas of twelve stopped for good, which took 0.35% of stake on the reference network.
A shard that survived only on an observer stayed stalled, because validators dropped every answer of an observer.

## Committees under moves

Committees leave out a shard's replicas, and the quorum tables assume the largest excluded stake. Options:

| Option | Verdict |
|---|---|
| Exclude the current replicas, with tables for a fixed 1/32 of stake | Not built. A proposer knows the next seed when it includes or omits a readiness, so it could choose between committees. That needs a delay of 32 blocks. A block alone would no longer give its committees, so the API and the history checker would need the placement of every past height |
| Exclude nobody in version 3 | Not built. It changes every draw and the independent checker, and gains nothing over the next option |
| Keep excluding the genesis replicas | **Chosen.** The bound counts only faulty stake, so it holds for any fixed excluded set. No table, draw or checker changed, and a move needs only the two heights of delay that all duties have |

The cost is that a successor can endorse its own shard's chunks, as replicas with over an eighth of stake already do.

## Choice of learners

Three first ideas gave faulty validators a choice. All three were found by reasoning, before they were built.

- **A cursor into the draw.** A faulty replica goes silent, an honest learner is drawn, the replica returns, and the cursor has moved. Repeating
  that reaches any faulty candidate. Now the first eligible validator of a fixed order is chosen, and only a timeout or a departure removes one.
- **Recorded presence as the filter.** Two faulty proposers in a row can make the honest candidate absent. The filter is now an
  acknowledgement within 32 blocks.
- **The rarest region first.** A validator with a label of its own would win every repair. Now only regions that had the seat at genesis are preferred.

A replica that returned between promotion and departure would have enlarged its shard for free, so the promotion fixes the departure.

## Timeouts

Dropping a learner at its timeout would never finish a sync that is slower than the timeout, and a longer timeout lets a faulty learner
block a repair for longer. A timed-out learner therefore stops counting, but keeps syncing.

A shard without chunks gets additions that stay. Removing them once it runs would let its withholding replicas stop it again.
The rule is off while most shards have stopped, or a long outage of endorsers would permanently double every validator's load.

## Nodes

A learner pulls chunks like an observer, so a producer uploads nothing for it. An open shard stays open in the store, which keeps
every reference to it free of locks; closing drops the state, the mempool and the backfill task, once no job would return to them.

The seed generator's first runs with moves failed two checks, both of the simulator: a reopened shard reloads an older state, and a closed
one loses its mempool. A restart does both too, and the simulator now treats them alike.

## Measurement

One run on a shared 32-core machine with an optimized debug build: `localnet --validators 24 --shards 4 --accounts 1000000
--repair-after-blocks 20`, 500 transfers/s for 70 s. Three of shard 0's six replicas were killed at height 13.

| Event | Height |
|---|---|
| First learner | 35 |
| Promotions | 36, 37, 38 |
| All three departed | 40 |

All 34,983 transfers were credited, with a p99 of 1.58 s and 1.93 s in the worst 10 s, and 99.6% of chunks were included.
The audit and the history check passed. A shard had 250,000 accounts and the links were loopback, so this says little about sync
times on the reference network.

## Deleting a former replica's files

Without a retention, a validator that was moved often would have come to store every shard.

| Option | Result |
|---|---|
| Delete after a fixed time | Not built. The files may be the only copy of some history, as one simulation shows |
| Download and compare each record | Not built. It costs a whole backfill, and a liar can fetch the records from the asker |
| Confirmations of a durable number of replicas | Not built. Two or three liars could then cause the deletion |
| Confirmations of all replicas, and a later certified snapshot | Chosen. One honest replica suffices for the history, and none is needed for the state. A liar can keep the files on a disk, which loses nothing |
