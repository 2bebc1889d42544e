# Review of the last changes of rules in version 3

A model that had written none of them read these changes as built, against promises P1 to P6 with under a third of stake faulty: the time claims,
the read barrier, hash links for ended epochs, added currencies, version activation, the deletion of a former replica's files, and the choice among late chunks.
A second such model then read the isolation detector, the hot shard's rule, the covering collectors, the first committee lengths and the prototype that ignored failed
producers, and judged the three open findings again. Its figures are from the simulator. Neither found a violation of P1 to P6. **One finding is still open.**

## Fixed

| Finding | Evidence | Fix |
|---|---|---|
| Payments never resumed after a long halt unless operators confirmed the time | The former test of a halt of weeks | [Steady clocks confirm it](chain-time.md#restarts-third-attempt) |
| Collecting a third of the time claims takes minutes among 800 validators | Computed | A waiting validator pings faster |
| Any change, even a new currency, invalidated every receipt of 0.2.0 for a verifier with a current epochs file | No header of an ended epoch passed without a descendant | Offline, a header before version 3 counts while its signers hold over a third of the latest stake |
| An import replaced a node's own block by one that retired keys had forged, and failed only at the next height | `import_replaces_no_stored_record_by_a_forged_one` | It writes each group of heights after linking the last one |
| A faulty producer held its shard two blocks longer than by silence. It showed a third of the endorsements to the next producer, and the certificate only to the one after | `Deception::SelectiveCertificate`, on 8 of 9 seeds | The second producer waits only if most shards had no timely chunk in the parent block |
| Any signer could hide a validator's isolation with unsolicited pongs, so that it kept accepting transactions that it could not forward | `unsolicited_pongs_hide_no_isolation`, on 5 of 5 seeds | A pong counts only with the nonce of a ping |
| A backup's false certificate, which nobody verified, hid the timing of its producer's chunk. The shard's budget was then 19 to 37% lower | `false_certificate_of_a_backup_does_not_lower_the_budget`, on 5 of 5 seeds | A replica keeps the times of each sender, and prefers the producer's |
| A failed producer cleared its record by announcing a chunk as the backup of an included one, and so could hold its shard in every turn | A scripted simulation, on 5 of 5 seeds | The prototype was [removed](coalitions.md#uneven-budgets-and-failed-producers) for other reasons |

The rule for old receipts is the one that [was found too weak](client-epochs.md) for headers in general. The sound rule needs a quorum of unchanged keys, and a commit has
no stake to spare. Exporting again needs history that 0.2.0 deleted after a day. A forgery needs honest precommits from a failed round before the upgrade, and
more faulty and leaked stake than 0.2.0 ever tolerated. Answers from nodes keep the strict rule.

With and without the new waiting rule, the load simulator printed identical figures for two seeds of eight cases: a hot shard, stragglers, a lost region, a power loss,
slow hosts, 75,000 transfers/s, and coalitions that withhold certificates or omit half of the chunks. It was not measured on real machines.

## Open

**Under load, a faulty producer holds its shard two blocks longer than by silence. The design's fixed rule permits one.** The producer of height `p` shows a third of the
endorsements to the next producer, and its certificate only to the one after. Both wait, and block `p + 2` includes its chunk, which may be empty. The first honest chunk is
that of `p + 3` instead of `p + 1`. `faulty_producer_holds_its_shard_at_most_two_blocks_longer_under_load` showed that on seeds 1 to 5, and keeps it from getting worse.

By the code, it can do so in every turn. A faulty proposer's empty block also counts as load, and so does any omission in a network of one shard. The cost is time only: the shard
lacks a chunk in two blocks, and stalls at four. That makes it a small defect, but not an accepted cost, because the same hold without load was fixed as a violation of this rule.

Such a chunk cannot be told from an honest one that is two blocks late, and not waiting for those [costs throughput](chunk-pipelines.md#waiting). In commit c68c275, proposers and
producers dropped a chunk that had missed a block with other late chunks. At 90,000/s offered, three seeds fell from 70,500-73,200 to 60,500-67,700/s. A lost region and stragglers lost
nothing. Ignoring failed producers did not apply, because this chunk is included. Closing the finding takes that loss, another mechanism, or a rule that permits two blocks under load.

## Accepted costs

| Finding | Bound | Why it is accepted |
|---|---|---|
| A faulty next producer replaces an honest chunk that misses a second block | That chunk's transfers are final two blocks later. The next honest turn is the same as after silence (`next_producer_that_replaces_a_late_chunk_delays_no_later_one`) | The design requires proposers to prefer the newer chunk, because the older certificate may have been withheld. |
| Clocks that are wrong together for 10 minutes after a restart move the chain time | None on the time. Pending ids expire, and none executes twice | The network time stays within the range of the honest clocks, so a minority cannot cause it. [No rule](chain-time.md#restarts-second-attempt) tells it from a real halt |
| A former replica deletes its history if every current replica falsely confirms it | Only history is lost. The deletion needs a certified snapshot after it, so the state stays recoverable | One honest replica prevents it. Without one, the shard's later history is lost too, and an id's answer may then be `unknown` |
| A faulty proposer and a faulty collector withhold the commit from a region | Among 64 validators, the last one had it after 0.2 to 1.1 s instead of 0.05 s. In 16 trials, the next block was complete and final in its first round | The other collectors cover all regions only for an overdue commit. Block sync covers this case |
| Faulty producers certify with the longest committee, which lengthens all first committees | With 15% of stake among 320 validators, honest witnesses had 104 to 117 recipients, against 82 after a crash | The rate was 21,000 to 23,100/s, against 21,000 to 21,600/s after a crash (three seeds) |
| A faulty proposer states the longest draw without replacement for each certificate, because no signature covers the length | With 33% of stake among 128 validators, 55 recipients instead of 50 (three seeds) | The quorum is the same for all those lengths, and a crash costs more copies |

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
| A minority makes a validator look isolated | The probe pings a quorum, of which over a third of stake is honest, and one answer ends it. A false result would only refuse submissions retryably, and make reads give up sooner on peers that fail a probe |
| A minority misleads the hot shard's rule | A block that makes a shard look hot raises its budget by a quarter or to its recent median, and one that hides it leaves the ordinary rule. With `empty-chunks` and `selective-proposals` by 20% of stake, `--load hot-shard` carried 45,800 and 50,800/s, against 31,100 and 28,500/s after a crash |
| Covering collectors amplify traffic | A collector sends each verified certificate to each validator at most once. An earlier round's prevotes can replace its pending copies, which at worst costs the round that failed without them |
| A first length weakens a committee | Every permitted length has its own quorum, and the capture bound covers all of them |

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
