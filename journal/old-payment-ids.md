# Answers for old payment ids

## Problem

The payment set forgets an id 512 to 1,026 chunks after its window. The history index still found a used id, but nothing
proved that an id was unused. A two-hour-old order that had never been sent was `unknown` on a chain with complete history, so it could be
neither sent nor replaced.

## Proving absence

| Option | Cost | Result |
|---|---|---|
| Trust the index's "not found" | None | Rejected: one faulty replica could make an order pay twice |
| Download every chunk of the window | 3,900 chunks for each id, also for light clients | Rejected |
| Never prune | 65 bytes for each payment for ever, in every snapshot | Rejected |
| Store the pruned subtrees with their paths | A new stored format, with backfill, backup and migration. Data of 0.2.0 has none | Rejected |
| Rebuild a past set from a snapshot and chunks | A replay for each range of ids | Chosen: no new format, and the existing proof type |

Only the last option was built. The replay inserts the recorded outcomes into the set and compares each root with the header's, so it
needs no accounts. It outlives its query, because it can take longer than a query's timeout; the client sees `overloaded` and repeats.
Replaying the 4,096 chunks between two sparse snapshots, with 400 payments each, took 2.5 s on one core of a busy machine (one run of the optimized
test profile, without the disk reads).
A batch starts with its newest id. The first draft started with the oldest, where ids beyond the retention used up the request's four sets
and hid younger ids that could be proved.

## Moving an order to a new id

A compare-and-set in the order's database row works, but a worker that reads orders from a queue has no row. A successor that depends on the
current time differs between workers around a boundary. So the successor depends on the id alone, and the windows of the sequence tile the time.
An id is signed only after all earlier ones are proved to have expired, so at most one executes. The cost is one look-up for each window waited.

Adding the window to the time and keeping the other bits would have needed no hash. But ids that are derived from a name and a full hour would then
collide with each other's successors, and the second order would count as paid.

## Openings

An id is single-use for one sender, and each shard has its own registrar account, so a retry with another registrar opened a second account. A rule in the ledger
would need a check across shards. The id now selects the registrar instead. Selecting it by public key, as the wallet did, fails when a retry
generates a new key. A caller that names a registrar gets a look-up under all of them, which finds an executed opening but not one in flight.

Plain HTTP still opened two accounts, so the API now refuses an opening whose id selects another registrar. That is no validity rule, so the answer is
`not_accepted`, and an executed opening keeps its outcome. An expiry that can have been signed before version 3 is exempt, for the stored attempts of 0.2.0.
Two ids, or two nonces, still open two accounts: one key may own several.

## Key files

Secret key files had the same text as a public key. New files have a prefix. An old file cannot be classified for certain, but every public key is in the
prime-order subgroup, and a random secret is with probability 1/16. Such a file still signs, since the account's key checks it, and is refused only where
it would become an account's key. Giving public keys a prefix too would have broken the API and every script.
