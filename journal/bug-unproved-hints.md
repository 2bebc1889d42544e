# Three unproved hints that a node could exploit

A model's review found them by reading. Each has a test that failed before its fix.

## A pruned time in the SDK

If no node had the blocks of a time and the account was newer, `get_statement` used the last height that the nodes called pruned.
A period that ended at height 2 had `to_height` 5. No entry was wrong, but a node chose the bound.

| Option | Result |
|---|---|
| Fail | A new account on a pruned chain gets no statement by date |
| The nearest proved height on each side | Consecutive periods leave a gap, and the bounds still depend on the nodes |
| **The genesis** | It precedes every time, and the account has no entry between it and the exact height, which nothing can prove |

The unproved JSON API keeps its documented bound, the first retained block.

## Empty index replies

A replica that answered each index query with one empty height caused 204 queries on a chain of 202 blocks.
Penalizing every source after the page's deadline was rejected: an honest search of years also takes that long, and if all replicas have a penalty, the
nearest is asked first again. It would also not end the loop with one reachable replica. So only an empty reply for less than an index window is penalized
after the deadline, and the request fails, retryably, after 16 such replies or short gaps.

## Omitted records

Records that were read ahead did not count as omitted, so the limit of 128 applied to replies. It now applies to records, with a second limit of 16 MiB.
The byte limit and the count of short gaps have no test of their own.

## Padded records

A later review found that a routing node kept `details` that match no credit. With 8 MiB of them in each reply, one `?height=` request could hold
gigabytes. `verify_record` now keeps each credit's batch once, or none if no credit is listed, and frees the vector's spare capacity.
Keeping only the listed credits' batches was rejected: an honest replica sends all of a record's batches or none, so routed proofs would change.
The root covers the record and its transactions, and a path with surplus hashes fails. A replica can still list the transfers of a true batch that
it should omit, which that batch's size bounds.

## An old snapshot (unchanged, no test)

Any authentic snapshot at or below `height` passes, so a replica can return the genesis leaf and then one record per reply. `derive_authority` has no
deadline of its own, but `REQUEST_TIMEOUT` drops it and its listing permit after 45 s, with the retryable `ShardUnavailable`. A shorter deadline
would also fail slow honest reads. The replica is not penalized, so a retry can select it again.

## A longer delay in a simulator test

`next_producer_waits_for_a_chunk_that_misses_its_block` delays a witness by 800 ms instead of 700 ms, with which the chunk could meet its block. Failures on seeds 1 to 20:

| Next producer | 700 ms | 800 ms |
|---|---|---|
| Unchanged | 3 | 0 |
| Never waits, or ignores verified evidence | 20 | 20 |
| Does not defer until evidence arrives | 13 | 20 |
| Waits only for a certificate | 16 | 20 |
