# The operator's and the client's side of a restart

On 0.4.0, a restore needed seven steps and a page of special cases, the receipt of an undone transfer still verified, and the next opening
took an issued account number. The rules of restarts are in `docs/recovery.md`, and the attack on their draft in `restart-review.md`.

## Account numbers

| Option | Assessment |
|---|---|
| A pause in which the operator reopens | Safe only if someone acts in time, and the registrar's service can open accounts during it. A default that is long enough stops all transfers for as long |
| Skip the numbers that the lost blocks could have issued | The trie is dense, and an hour of full chunks is millions of leaves for each shard |
| A new operation that names the number | One more operation in execution, witnesses and models, for a rare event |
| **Suspend openings until the registrar sends a lock** | Chosen. The leaf already has `last_lock_height`, so the marker is provable and needs no rule of blocks. Only the registrar can sign openings, so a check in the API and the SDK suffices |

The default pause is therefore 0 blocks. Reopening under the owners' keys would take one block for each account, because a chunk orders its
openings freely. `reopen` opens all numbers under the registrar's key and rotates them afterwards. That also covers numbers whose owners are unknown.

## Naming the incarnation

A query parameter or a JSON field would be refused by nodes of 0.4.0 during a rolling upgrade, and a field would change every response type. A header
does neither. `EventSource` cannot set one, so the middleware also takes a parameter. The error carries the notice, so a client verifies it
without a further request, in the one place through which every failed request passes.

## `join`

The new `data/` is complete before anything else changes. A marker file was considered for "has not voted yet", but a home can also learn a restart
from a bundle, run, and lose its disk. The trust file covers that case: only a home whose file lacked the restart gets a vote record.

## Proofs of possession

The proof replaces the check digits, because it catches every typing error too. It is required only once version 5 is active: SDKs are upgraded first,
and nodes of 0.4.0 refuse the unknown field. A binary body has no place for it, so the SDK sends batches with new keys as JSON.

## A look-up after a repair

With a retention, a new replica answered `expired` where the other nodes could not. On 0.4.0, with 12 validators, a retention of 200 blocks and a repair at
height 500, that appeared at height 1,404 for transactions that had expired 350 and 450 blocks earlier. The new replica's chunk segments start at another height than
the block segments, so it still had chunks whose blocks every node had deleted, and other nodes need those blocks to verify the chunks. Pruning now keeps
the block of every stored chunk. A first test in the simulator passed without the fix, because its segments are too short to differ.

## A home without its trust file

With neither `data/` nor a trust file, a home that was seconds old exited with expired trust. The modification time of `genesis.json` was rejected as
evidence, because a download renews it. A new home's configuration records when the genesis validators were current, which stays true whatever is deleted
later, and expires after the same 14 days.

## What stays

`restore`, `import` and `export` still compare the highest block that both sides have. It reads no clock, and both sides of an unresolved fork have
valid commits. The comparison with the running network, the timestamp check of heads and the truncation of a backup's epoch proofs are gone.
