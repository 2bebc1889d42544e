# Review of the last changes of rules in version 3

A model that had written none of them read these changes as built, against promises P1 to P6 with under a third of stake faulty: the time claims,
the read barrier, hash links for ended epochs, added currencies, version activation, the deletion of a former replica's files, and the choice among late chunks.

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| Payments never resumed after a long halt unless operators confirmed the time | The former test of a halt of weeks | [Steady clocks confirm it](chain-time.md#restarts-third-attempt) |
| Collecting a third of the time claims takes minutes among 800 validators | Computed | A waiting validator pings faster |
| Any change, even a new currency, invalidated every receipt of 0.2.0 for a verifier with a current epochs file | No header of an ended epoch passed without a descendant | Offline, a header before version 3 counts while its signers hold over a third of the latest stake |
| An import replaced a node's own block by one that retired keys had forged, and failed only at the next height | `import_replaces_no_stored_record_by_a_forged_one` | It writes each group of heights after linking the last one |
| A faulty producer held its shard two blocks longer than by silence. It showed a third of the endorsements to the next producer, and the certificate only to the one after | `Deception::SelectiveCertificate`, on 8 of 9 seeds | The second producer waits only if most shards had no timely chunk in the parent block |

The rule for old receipts is the one that [was found too weak](client-epochs.md) for headers in general. The sound rule needs a quorum of unchanged keys, and a commit has
no stake to spare. Exporting again needs history that 0.2.0 deleted after a day. A forgery needs honest precommits from a failed round before the upgrade, and
more faulty and leaked stake than 0.2.0 ever tolerated. Answers from nodes keep the strict rule.

With and without the new waiting rule, the load simulator printed identical figures for two seeds of eight cases: a hot shard, stragglers, a lost region, a power loss,
slow hosts, 75,000 transfers/s, and coalitions that withhold certificates or omit half of the chunks. It was not measured on real machines.

## Open

| Finding | Why it stays |
|---|---|
| Under load, or if the competing chunk is late too, a faulty producer still holds its shard two blocks longer than by silence | Its chunk cannot be told from an honest one that is two blocks late. Not waiting for those [costs throughput](chunk-pipelines.md#waiting). By the same ambiguity, a faulty next producer can replace a chunk that misses a second block. Both cost time only, and were derived from the code |
| Clocks that are wrong together for 10 minutes after a restart move the chain time without bound | The price of resuming without an operator |
| A former replica deletes its history if every current replica falsely confirms it | Those replicas can destroy all later history too. The state stays recoverable |

The first finding was tried once more (commit c68c275): proposers and producers dropped a chunk that had missed a block with other late chunks. At 90,000/s offered, three seeds fell from
70,500-73,200 to 60,500-67,700/s. A lost region and stragglers lost nothing. The rule is not adopted. The second finding has since been fixed by [saved hashes](client-epochs.md).

A failed export can leave a forged chunk at a height that its shard omitted. Verification and restores follow the blocks and never read it. A new base fails until
a node offers a snapshot above that height.

## What holds, and why

| Hazard | Argument |
|---|---|
| The barrier misses a final block | A commit shares an honest signer with the quorum. Its lock is set with the precommit, is never released within the height, and is in the vote record |
| The barrier crosses an epoch | The bound reaches the epoch's last block, at which the node learns the next set and asks again |
| A minority slows reads | A false high reply counts as silence. An honest precommit in a failed round delays a read until that height is final, which every read waited for before |
| Reads load the validators | A probe serves all waiting reads, and its interval depends on no reply |
| A false `skip_hash` | Every validator derives it from the chain state before it votes |
| An added currency mints money | The mask applies to one leaf and is its own inverse. No chunk can debit the currency before its epoch, so no valid batch credits it. Every reader of a raw balance was checked |
| A release activates a version alone | Proposals and prevotes take the version from the epoch, and a release that lacks it halts |
| A confirmed history is not durable | A backfill syncs each batch of records as it stores it, and the deletion waits for the next pruning |

## Replaced tests

| Test | Verdict |
|---|---|
| Restart with briefly wrong clocks, and restart of a third after a halt | Weaker: no transactions, no limit on the first blocks, and 5 blocks instead of 10. Both originals pass, and are restored |
| A step that only restarted validators accept | Stricter: no block may need a second round, instead of 2 in 64 |
| A halt of weeks | The case without an operator was dropped. It is tested again, on both sides of the 10 minutes |
| Old blocks and receipts in Rust | Stricter: the forgery must fail without any honest node |
| The export of a receipt in Python | Weaker: it compared only the descendants. It compares the whole receipt again |
| Conflicts of old epochs | It matched the new rule, but had no halt in an epoch above 0. It now has every pair of three epochs |

`chunk_that_two_proposers_lack_is_included_by_the_third` changed with the waiting rule: the proposers now lack the chunks of all shards, among 64 validators. Its assertions are the same.
