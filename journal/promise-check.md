# A promise check for version 5, written from the docs

**Problem.** The probe clients and the audit use the product's own verifier, so they share its mistakes, and nothing showed that
the docs suffice for another one. `tests/promise_check` is a model-written checker of 0.4.0, extended from the docs and the test
vectors by a model that wrote none of version 5. Its README lists the promises.

## Gaps in the docs

| Gap | Found by |
|---|---|
| A batch's encoding and hashes were only a link to the source | Writing the inbox proof |
| A past balance's proof has `history` instead of `inbox` | Over 200 failed proofs in the first run |
| Credits are ordered by "position", which is the source's execution order and not the batch's sorted one | 19 listings that differed from the model |

Wrong guesses of the checker: a reported opening need not name a height two blocks later, so the check reads the head instead; and
a chunk's body lists batches in the order of the inbox, while events follow the batch ids.

## Runs

Dev builds, 16 validators, 3 observers, 4 shards, 300 transfers/s with bursts of 2,000/s, on 32 cores that other builds shared. No
run had a wrong answer.

| Seed | Commit | Faults | Requests | Load average | Result |
|---|---|---|---|---|---|
| 2 | 469a42a8 | A change, kills, late chunks, a restart of the chain | 9,235 before it | 65 to 80 | Pass |
| 3 | 469a42a8 | 16 of the default schedule, with replica repair and a restore from an observer | 48,646 | 37 to 80 | Pass |
| 4 | 469a42a8 | A rolling upgrade from 0.4.0, then lost disks and kills | 32,270 | 37 to 127 | Pass |
| 5 | 469a42a8 | 8 before and 10 after a restart of the chain | 35,631 before it | 46 to 424 | Pass |
| 6 | 469a42a8 | Stalls and slow links, with 200,000 accounts and 2 partial batches | 17,611 | 119 to 203 | Pass |
| 7 | d09dd7b7 | Forging validators | 10,985 | 136 to 463 | No recovery of one forger |
| 7 | d09dd7b7 | Forgers, wrong clocks, a retention and an archive | 35,093 | 249 to 453 | Pass |
| 9 | e72da321 | 3 before and 4 after a restart of the chain | 15,413 before it | 249 to 265 | Pass |
| 10 | e72da321 | The default schedule | 78,107 | 221 to 265 | No recovery from the last fault |
| 10 | e72da321 | The same, without the last fault, which the corrected limit omits | 40,303 | 180 at the start | Pass |

Both failures were the runner's, and no timeout or seed changed:

- **Seed 7.** Nine peers had banned the forger for the documented 10 minutes. The runner now requires the honest nodes to recover
  first, and all nodes after their restart.
- **Seed 10.** The last fault wiped 34% of stake, so the chain halted as documented. Its limit of a third used the genesis
  placement, which a repair had changed. It now uses the current one.

`check_mutations.py` detected 112 of 113 alterations of the run with seed 2. The other asked for a time that the recorded proof
also answered; its replacement is detected.

Not run: power loss with unsynced writes, 64 shards with 130 validators, pruned payment ids, and a restart after a fork.

## Tests that the single client had lost

The Python verifier and payout went with their tests. Three cases had no equal in Rust, and have one now: a sorted lock or payment
must match no row with an id, a look-up with withheld outcomes proves no id unused, and exactly two-thirds of stake are no quorum.

## Legs, holds, freezes and several keys

A second model that wrote none of version 5 extended the recorder and the checker from the docs and `/openapi.json`. It also read the
name of hash domain 119 in the source. The new operations share the transfers' history, so the earlier checks cover them too.

The docs left these open, and the model has what the nodes answered:

| Gap | Observed |
|---|---|
| "Its public key" in `H(119, digest \|\| its public key)` | The account's, which is the hash of its keys. 77 refused submissions had the signer's |
| When a recovery is due | With execution height `h`: block `h + 1` plus the delay's intervals, and the time of block `h - 1` plus the inclusion delay plus the delay |
| Who gets a hold's events | Its sender. A settler that is neither its sender nor debited gets `applied` |
| The order of one payment's credits from another shard | By leg in a shard's stream, but by currency and then leg in an account's listings. The balances agree |
| `expired` for a proposal | Its disposition is `unknown` after the expiry height, and `rejected` after `valid_until_ms`. The table has only `rejected` |

Dev builds with 16 validators and 4 shards, at load averages of 10 to 290 on 32 shared cores. No run had a wrong answer, and every
expired hold was released by the first chunk that could.

| Seed | Commit | Faults | Requests | Result |
|---|---|---|---|---|
| 1 | f00a0028 | Short pauses and kills, with 8 validators | 8,165 | Pass |
| 11 | f00a0028 | Kills, wiped disks, a cut and a pause, before and after a restart of the chain | 18,089 + 12,923 | Pass |
| 12 | f00a0028 | 10 of the default schedule | 29,219 | Pass |
| 13 | b1f868a8 | A wipe of the only current replica and repeated kills of all nodes, under `wallet-mix` | 25,884 | 2 false alarms; the same record passes the corrected check |
| 14 | b1f868a8 | A change, attackers, forgers, wiped and old disks, a pause and stopped replicas, before and after a restart | 26,911 + 30,455 | Pass |
| 15 | b1f868a8 | Slow links, a cut, pauses, kills and wiped disks, under `wallet-mix` | 26,240 | Pass |
| 16 | b1f868a8 | 21 of the default schedule, with a restore from an observer | 67,171 | Pass |
| 17 | b1f868a8 | A rolling upgrade from 0.4.0, then kills, wiped disks and a cut, with transfers only | 24,313 | Pass |

Both alarms of seed 13 were one proposal that was truly `rejected` after its `valid_until_ms`, where the checker knew only the expiry
height. It now requires that no expiry height executes such approvals. Each restart cancelled two pending recoveries.

`check_mutations.py` detected all 23 new alterations: 22 in the record of seed 1, and an early recovery in that of seed 11, because seed 1
completed none. Of the 107 earlier ones it missed one, which gave an `expired` proposal the disposition that it already had. That one now alters `nonce_used`.

**Power loss.** 5 validators on loop-mounted ext4 images lost their unsynced writes 16 times in 200 s, with transfers only (f00a0028). The
6,780 transfers, 783 balance reads and the audit passed. A first run had 465 problems, and the 39 that it printed were wrong balances: its model still credited a
transfer when a chunk applied it, as version 4 does. With version 5's counting and no other change, the same seed has none.

Not run with the new operations: power loss, an upgrade from 0.4.0, 64 shards, a change of controllers, and the limits on holds.

## Power losses, tokens, webhooks, payouts and the whole matrix

A third model that wrote none of the product extended the check from the docs, `--help` and `/openapi.json`: power losses and full disks on ext4
images, tokens, webhooks, payouts, roles, a sender's limit on holds, and changes of controllers, keys and validators. Every run now has every operation, also after an
upgrade. It read source only afterwards, to fix the [one wrong answer](bug-feed-balance-of-another-currency.md) that it found.

| Gap in the docs | Observed |
|---|---|
| A node with a full disk "takes no transactions" | It forwards them and answers `accepted`. If all replicas are full, the answer is `shard_unavailable` |
| A cancelled recovery | The leaf keeps it, and the account's JSON omits it |

The runs have 3 observers and `--repair-after-blocks 25`, and unless stated 10 validators, 4 shards, 1 s blocks and 100 operations/s of `wallet-mix`
with bursts of 600/s. Upgrades have `skewed` load. The load average was up to 580 on 32 shared cores, so many blocks were late.

| Seed | Commit | Configuration | Faults | Requests | Result |
|---|---|---|---|---|---|
| 600 | 8e9ea9f0, release | 132 validators, 64 shards, 3 s blocks, 60/s; two added currencies, kills, cuts, pauses, wiped disks | 12 | 33,502 | Pass |
| 601 | The same | Tokens; kills, pauses, cuts, wiped and old disks, slow links, wrong clocks, attackers | 20 | 44,434 | Pass |
| 602 | The same | Power losses that discarded 78 MB; full and exhausted disks. It had only 141 blocks, no repair and no paying settlement | 9 | 55,880 | Pass |
| 603 | The same | A replaced validator, new controllers, rotated keys, a new stake; 5 changes of replicas | 12 | 39,689 | Pass |
| 604 | The same | A restart of the chain, with tokens, power losses (211 MB) and new controllers; 9 changes of replicas | 17 | 33,080 + 17,993 | Pass |
| 605 | The same | A rolling upgrade from fbcc1ba, then controllers, wiped disks, kills, a cut and a pause; 3 changes of replicas | 8 | 34,418 | Pass |
| 704 | 8adbbd5d, dev | Tokens, power losses, a cut, wiped disks, pauses | 7 | 17,947 | Pass |
| 402 | 2cd942f9, dev | 1.5 s blocks; power losses (184 MB), all disks full; 2 changes of replicas | | 38,941 | Pass |
| 403 | The same | 1.5 s blocks; two replaced validators, new controllers, rotated keys | | 35,772 | Pass |
| 203 | 9db51dbc, dev | 6 validators, 2 s blocks; power losses, full disks, tokens, a restart | | 18,829 + 32,895 | False alarms from the two gaps. The first record's reads pass the corrected check |
| 202 | The same | 8 validators; an upgrade and a replaced validator | | 15,729 | **A wrong balance in the SDK's feed** |
| 201 | The same | 8 validators; a power loss | | 6,371 | No recovery within 120 s at a load average of 330, and an exception in the recorder |

Seeds 600 to 605 used the Python SDK of f2ff725e and the attackers of 61bf260f. Only seed 704 has the later bound on the memory of admission.

**Three large runs with dev builds failed without a fault** (seeds 101, 300 and 500). The first never became ready, and the others always had a stalled shard or
an unready node. The record of seed 300 had no wrong answer in 16,357 requests, and that of seed 500 was not checked. In seed 500 one height took 49 rounds and 95 s, many of them of 140 ms. The
kernel divided the CPU equally between scheduler autogroups, so the 135 nodes together got 3 to 5 cores, and `nice` had no effect. Seed 600 started each node with `setsid`, and used a release build.

`check_mutations.py` detected all 12 new alterations. The earlier ones were not all run again.

Not checked: TLS, rate limits, a shard's limits on holds, pruned payment ids, a restart after a fork, and the API of an added validator. A revocation gets 20 s
instead of the documented second, because nodes are paused.

The five runs with 10 validators passed again with new seeds on a development build of bde42edc, with 270,629 requests. The run with 132 validators was not repeated.

## The upgrade and `reopen` in 0.6.0

`--upgrade-from` now takes release 0.5.0, which refuses the key proofs of a completion, and activates version 6. For a while the runner always passed `--reserve=0` to `recovery reopen`,
which skipped that command's check of its evidence. It now passes only the old data, and accepts a refusal only if its own checks have delayed the restart by over a minute.
