# Review of the restart design on paper

A model that had not written the design attacked it before it was built. The first draft said: a restart names its parent, the
height H and hash of the last kept block, and a time; signatures above H cover its id; verifiers discard what is above H.

| # | Attack | Fix |
|---|---|---|
| 1 | **Late chunks.** Block H+2 may include a chunk that executed at H. Its certificate and its transactions are signed in the old domain, so a transaction of the replaced branch executes | No block above H includes a chunk that executed at or below H+1 |
| 2 | **A fork below H.** The losing branch has valid commits at heights up to H, so its receipts verify and its blocks can be backfilled | A header at or below H needs a hash link from the restart's block, like one of an ended epoch. Signatures of current validators do not replace that link. `accept` and `join` replace the epoch proofs instead of truncating them, and `join` reuses nothing of `data/` |
| 3 | **Signatures about lower heights.** Acknowledgements of H, slices of an earlier cycle and approvals of a change are made after the restart, but name a height up to H | The domain is that of the block that includes the signature |
| 4 | **Two restarts from different backups** are siblings, and an older backup does not know the first. Accepting or joining the first one afterwards would roll back the second | Restarts are ordered by `created_ms`. `approve`, `accept` and `join` refuse one that is not later than the known one, and a verifier ignores it. A restart's file carries all its ancestors and epoch proofs |
| 5 | **Retired keys** can approve a restart at an old height, and hand the file to a client's operator | `accept` and `join` need signers with over a third of the latest known stake, unless the operator passes `--discard-later-validators` |
| 6 | **A repeated `join`** writes an empty vote record for a key that has voted in the new domain | A home whose trust file lists the restart gets no vote record. Other homes still run the rollback check |
| 7 | **Account numbers.** The pause below `resume_height` protects them only if the operator acts in time, and the registrar's own service may open accounts during it. An upper bound on the lost openings is millions, so they cannot be skipped | Openings stay suspended on a shard until `reopen` has ended there, however long that takes |
| 8 | **Order of reopening.** A chunk orders openings as it likes, so reopening under the owners' keys takes one block for each account | `reopen` opens all numbers under the registrar's key, in any order, and then rotates each to its owner. A number whose owner is not known yet stays reserved |
| 9 | **Stored attempts** name heights of the replaced branch. With a new, later expiry, a second process could report `NotAccepted` while the first one's copy can still execute | The SDK lowers the heights of such an attempt and never raises its expiry |
| 10 | **Event cursors** name a height without `min_height`. A consumer that resumes at 150 misses the new heights from H to 150 | Streams that resume name their incarnation too |
| 11 | **A running client** saves its epochs over a trust file to which `accept` has just added the restart | Writers lock the directory and never drop a restart |
| 12 | **Expired trust in an upgrade.** Files of 0.4.0 have no `confirmed_at_ms`, and 0.4.0 refuses a new file version | The time of the stored head, or of the genesis, counts too. The file keeps version 1 until it has a restart |
| 13 | **A clock far ahead** writes a `confirmed_at_ms` that never expires | A value over a day ahead of the clock is ignored |

Payment id windows need no rule: the payment set at H decides, and an id that expired during the outage is proved unused, so its successor
pays. Credits in flight at H need their source chunks, which `propose` checks and `join` copies.

Two limits remain. A validator set whose keys at H+1 were destroyed after a later rotation cannot approve, so the backup must be recent. And
after a fork, a number that both branches gave out below H belongs to the key of the kept branch.
