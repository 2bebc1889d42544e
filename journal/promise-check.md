# Independent promise check

## Problem

The simulator has no TCP, HTTP, gateway or SDK. `basalt audit` runs the node's own execution code, so
it can accept a bug that all nodes share. The load generator checks only its own outcomes. Nothing compared
what real clients were told, under real process faults, with a model written from the documents alone.

## What the documents promise

| Promise | Source | Checked by |
|---|---|---|
| P1 to P6 | promises.md | Checker. Certificate signatures and exact seats: audit and simulator |
| A final state never changes; a resubmission returns the recorded outcome | api.md | Checker, `conflict` clients |
| `rejected` and `expired` never execute; `not_accepted` has no effect | api.md | Checker |
| `pending` and `debited` are true at their height | api.md | Checker |
| `min_height`, the read barrier, reads at a past height, `account_not_found` | api.md | Checker, `reader` clients |
| Statements and streams never skip, and cursors work on every node | api.md | Checker, `statement` and `events` clients |
| Nonces are single-use; expiry; declines for funds or an unknown recipient | ledger.md | Checker |
| The SDK pays at most once, fails over and keeps heights monotonic | basalt-client | Checker, `sdk` clients |
| Recovery from an empty disk, an old disk and the loss of all processes | protocol.md | Fault runner |
| Fsync, no double signing, Byzantine validators, clocks, finality within 10 s | protocol.md, simulation.md | Simulator only |
| Proofs, state roots, grants, the minimum drain, key rotation, references | ledger.md, api.md | Not by these tools; audit and crate tests |

## Choices

- **Receipts are compared by checksum.** Each side of a batch is reduced to a sum of amounts weighted by
  a hash of account and currency. Shards then replay in parallel, and no credit is kept in memory.
- **P2 is only bounded.** The JSON has an endorser count but no seats. Redrawing committees would have
  copied the node's code, so the checker rejects counts that hold a quorum with probability below
  10^-12. That is too weak for a slightly lowered quorum, so the planted one goes to the simulator.
- **Probes open their own accounts.** The SDK starts up to 2^24 above an account's nonces. On a shared
  account the floor would later pass the load generator's nonces.

## Speed

Release build, pinned to 8 of 32 cores of a machine with a load average of 35 to 60, one run each, so
the wall times are noisy. The history has 625,085 transfers on 4 shards in 1.2 GB; overload added 524,000
refusals to it. The large input is six copies with distinct ids: 3.75 million transfers, a quarter of 10
minutes at 25,000/s. No 64-shard chain was replayed.

| Input | Mode | Hex decoder | Wall | CPU | Peak memory |
|---|---|---|---|---|---|
| 7.4 GB | history only | `hex` | 29.8 s | 49.0 s | 1.5 GB |
| 7.4 GB | history only | `const-hex` | 17.7 s | 36.4 s | 1.5 GB |
| 1.2 GB | full replay | `hex` | 3.9 s | 10.9 s | 0.7 GB |
| 1.2 GB | full replay | `const-hex` | 4.9 s | 9.5 s | 0.7 GB |

Hex decoding was 21% of the profile. The next cost, 17%, is the one thread that looks up transfers.

## Fault runs

Dev profile on the same overloaded machine. Snapshot intervals of a few blocks force snapshot sync.

| Seed | Validators, shards | Schedule | Seconds | Snapshot interval | Workload |
|---|---|---|---|---|---|
| 1 | 16, 4 | every named step | 90 | 256 | skewed, 500/s |
| 2 | 16, 4 | random | 60 | 8 | skewed, 500/s |
| 3 | 7, 2 | random | 150 | 3 | contention, 500/s |
| 4 | 10, 3 | rollback, kill-all, wipe, kill-all | 150 | 2 | skewed, 500/s |
| 5 | 12, 3 | random | 300 | 4 | skewed, 1,000/s |
| 6 | 4, 2 | random | 150 | 256 | skewed, 200/s |
| 7 | 8, 4 | random | 150 | 5 | hot-receiver, 500/s |
| 8 | 40, 8 | random | 150 | 4 | skewed, 500/s |
| 9 | 7, 3 | random | 200 | 2 | hot-sender, 300/s |
| 10 | 10, 2 | kill-shard, wipe, one-way, rollback, pause, kill-all | 200 | 1 | skewed, 300/s |

The checker and the audit found no violation in any of them. Two things went wrong:

- **A non-retryable error during an outage.** Reading the probes' error counts showed statements that
  failed with `not_retained`, although a replica with that history existed. The routing node skips
  disconnected replicas, and those that it asked had synced from a snapshot. The probes retry every
  error, so the runner does not fail on this.
- **The first run of seed 10 failed** because a paused node was killed by SIGHUP, which neither the
  runner nor the node sends. The shell command that had started the run in the background ended in that
  second. The same seed was run again, with no pause in progress when its shell ended.

## Planted bugs

The control passed, and each mutation was detected at its first attempt.

| Mutation | Report |
|---|---|
| `dropped-fsync` | `seed 1 failed at 5.680s: P1: node 7 lost the chunk of shard 1 that it endorsed at height 2` |
| `lowered-quorum` | `seed 0 failed at 1.884s: P2: shard 0 at height 1 has 32 of 63 seats` |
| `repeated-credit` | `P5: BP91-2007 was read with 2000000 USD at height 13, expected 1000000` |
| `stale-read` | `P5: request 1873 … was answered at height 19, after a reply at height 20` |

# Second check: the changes after 154d081

A model that wrote none of those changes repeated the check.

## New promises

| Promise | Source | Checked by |
|---|---|---|
| A quorum of a committee without replacement holds over a third of stake | protocol.md | Simulator, now from stakes instead of the draw's seats; checker and audit in runs 14, 15, 17 and 21 |
| Early sending and declined duties cost no promise | protocol.md | Leads of 210 to 400 ms occurred in every run, and `stalling` was 1 in run 18 |
| A wrong clock costs only time | protocol.md | Simulator only |
| Signature hints change no verdict | ledger.md | Runs 13, 15 and 21, and a quarter of the seeds. Wrong hints: crate tests |
| P1 to P6 hold over QUIC | operations.md | Runs 12 and 15 to 21, and the test suite |
| The sum of a block's certificates proves each endorsement | protocol.md | Audit, for honest blocks. Forged sums: crate tests only |
| A past read from one subtree is correct | api.md | Checker, with 35,000 answers to the new `past` clients. The readers made under 20 such reads per run, all in one subtree |
| `not_retained` means that every replica or validator lacks the data | api.md | No probe request or extra block read got it in any run; outages gave `history_unavailable`. A justified 410: crate tests only |
| Simultaneous payouts of one file pay each row once | wallet.md | Runs 19 and 20 |

## Fault runs

Release builds on one machine with 32 cores, beside simulator runs. Runs 11 to 17 used the node of 776e73b, and
the later ones have the fix below. The workload is `skewed` unless noted.

| Seed | Validators, shards | Transport | Schedule | Seconds | Rate | Other settings | Chunks without replacement |
|---|---|---|---|---|---|---|---|
| 11 | 16, 4 | TCP | every named step | 120 | 500 | | 0 |
| 12 | 16, 4 | QUIC | every named step | 120 | 500 | | 0 |
| 13 | 10, 3 | TCP | random | 120 | 1,000 | hints, snapshot interval 8, 200,000 accounts | 0 |
| 14 | 64, 8 | TCP | every named step | 120 | 500 | | 218 of 749 |
| 15 | 56, 8 | QUIC | every named step | 120 | 1,000 | hints | 204 of 834 |
| 16 | 12, 3 | QUIC | random | 240 | 1,000 | snapshot interval 4, 200,000 accounts | 0 |
| 17 | 48, 6 | QUIC | random | 240 | 500 | `contention`, 9,933 fixed seats, snapshot interval 16 | all 909 |
| 18 | 20, 4 | QUIC | slow, one-way | 80 | 500 | four validators stopped for 330 ms of every 380 | 0 |
| 19, 20 | 10, 3 | QUIC | kill-shard, partition, kill-all, wipe, one-way | 150, 200 | 20 | `uniform`, 200,000 accounts, payouts | 0 |
| 21 | 64, 8 | QUIC | random | 200 | 1,000 | hints | 223 of 1,212 |
| 22 | 16, 4 | TCP | every named step | 200 | 500 | | 0 |

All passed, except for the expected reports of runs 19 and 20. There, each payout file of 30,000 rows ran three
times at once with separate journals. The payouts are in no history, so the load generator saw unexpected balances,
and the checker counted exactly 30,000 and 180,000 unsubmitted transfers and nothing else. The statements showed
each row of seven files once. Two further files were never sent: their commands started during an outage and gave
up their first read after 15 s, although wallet.md said 120 s. The limit is deliberate, and the page now states it.

## A delayed height at the end of slewing

Seeds 0 to 9,999 passed on 776e73b. Only 2% of them have over 13 validators, so 2,000 more ran with
`--validators 56 --smallest-committee`, which finalized 136,000 chunks without replacement. **Seed 1287 failed** the
block rate check, with 4 blocks in 5.5 s. Fast clocks had left the timestamps ahead, so heights started early, at
multiples of 1,020 ms. A node inferred this from a block that was final before its timestamp. A block that waits
600 ms for a missing chunk hides such a lead, and the next height then absorbed all of it.

| Design | Seed 1287 | Longest block interval in the new `clocks` test |
|---|---|---|
| 776e73b | Fails | 1.86 s |
| Continue if the last height started at a multiple | Fails: one node had started its heights at once, as overdue | Under 1.1 s |
| Remember slewing until the schedules meet (e3470e8) | Passes | Under 1.1 s |
| Add the proposer's wait, which the block shows (f359b72) | Passes | 1.26 s in the first case, under 1.5 s in all |
| Also add the time since the proposal arrived, and slew through the last 100 ms (kept) | Passes | Under 1.1 s |

Remembering was dropped on reasoning, not on a measurement: a node that alone began to slew would stay off its
peers' schedule for up to 50 blocks. The new test was written with a limit of 1.1 s, and f359b72 raised that to
1.5 s, the jitter that the progress check allows. With f359b72, the 10,000 seeds, the 2,000 large ones and the 3,896
Byzantine ones with `--smallest-committee` passed. A second model judged the raised limit to be a loosened fault test,
restored 1.1 s and wrote the last design.

Under f359b72 a node that was overdue once could stay so while blocks were slow: in seed 1287 one started its heights
400 ms before its peers. The last design decides that from the proposer's start of the height instead of the node's
own. No scripted test reproduces the old behavior; the one with a paused validator passes with both designs.

## Planted bugs

`scripts/planted-bugs` did not build, because its copy lacked the `fuzz` workspace member, as it had at 154d081.
`--apply-only` passed regardless, and now also loads the workspace. The control passed, and the four mutations were
detected, as was the new `inflated-seats`.

## Review of the test changes

Verdict: **no fault test's limit, timing, workload or seed was loosened** in 154d081..50b5762. The seed generator,
the simulator's safety and progress checks, the model check and the fault runner were unchanged.

| Change | Judgment |
|---|---|
| Forged chunks go to the committee with the most members, not to the last size | As strict: the last size used to be that committee. No forgery reached the small new committees, so a test and `--smallest-committee` now cover them |
| `FalseTime` falsifies ping replies instead of `sent_at_ms` | That field is gone. The offsets and the probability of a future timestamp are the same |
| A quarter of the seeds use hints, and one recovery test turns them off | Adds coverage, and removes a dependence on the CPU |
| `saturated_ring` runs at two loads | Stricter |
| The checker's P2 has a second bound above 4,096 seats | Exact for those sizes; the others keep theirs |
| Network tests run over both transports, and the flooding test lost its wake-up message | Stricter |
| The mandatory witness bound grew by 6 bytes | It counts the hint preamble; no fault test |

## Repeat on 60fa011

That commit changes chunk budgets and only adds a test. The 10,000 seeds and the 2,000 large ones passed. So did these
runs of 120 s, in which all 300,023 transfers of the load were credited.

| Seed | Validators, shards | Transport | Schedule | Rate | Other settings | Chunks without replacement |
|---|---|---|---|---|---|---|
| 23 | 16, 4 | TCP | every named step | 500 | | 0 |
| 24 | 64, 8 | QUIC | every named step | 1,000 | hints | 270 of 888 |
| 25 | 12, 3 | QUIC | random | 1,000 | snapshot interval 4, 200,000 accounts | 0 |

# Third check: 17b15e0

A model that wrote none of the changes after 9224c7d reviewed them and repeated the check.

## Fault runs

Release builds on one machine with 32 cores, beside simulator runs. Each seed ran once. The checker and the audit
found no violation, and every transfer of the load finished.

| Seed | Validators, shards | Transport | Schedule | Seconds | Rate | Other settings | Transfers, reads checked |
|---|---|---|---|---|---|---|---|
| 26 | 16, 4 | TCP | every named step | 120 | 500 | | 64,833, 19,040 |
| 27 | 64, 8 | QUIC | random | 200 | 1,000 | hints; 231 of 1,078 chunks without replacement | 204,450, 21,741 |
| 28 | 10, 3 | TCP | pause, slow, wipe, one-way, rollback, kill-all | 200 | 500 | `contention`, snapshot interval 2 | 105,984, 21,988 |

## Review of 654ad10

**No test was loosened** in 9224c7d..17b15e0. One limit fell from 1.5 s to 1.1 s, one test is new, and the other
changes follow the signature of `build_chunk`. Reading `compute_height_start` showed no panic or overflow.

**Defect: a faulty proposer raises the block rate.** A block that omits a chunk, or has a false `certified_after_ms`,
claims a wait of 600 ms. If it was proposed without that wait, honest nodes can judge the next height overdue and start
it at once. Slewing recovers only 20 ms per block, so the timestamps move ever further ahead of the clocks, and
expiry heights arrive early. The simulator's safety checks still passed.

The measurements used temporary simulator scenarios:

- **Faulty proposers** drop their block's last chunk: 13 validators, one and four regions, seeds 1 to 3. Without
  them, 300 heights take 300.0 s in every design, and the starts of a height are within 1 ms.
- **180 fault cases** of 7 validators: kills, a wipe, pauses, isolation and a halt, with clocks that had been 0 s,
  1.8 s or a day ahead, with and without missing chunks. A height is *split* if its starts are over 50 ms apart.

| Design | 300 heights, 1 faulty | 300 heights, 4 faulty | Most consecutive split heights in the fault cases |
|---|---|---|---|
| 654ad10 reverted | 299.7 to 300.0 s | 299.9 s | 13 |
| 17b15e0 | 275.9 to 288.7 s | 205.1 to 234.6 s | 2 |
| Proposed: overdue only if also so by the node's own `height_start` | 299.7 to 300.0 s | 299.9 s | 3 |

The proposed design passed the `clocks` tests, seeds 0 to 9,999 and the large seed 1287. 6b83d56 adopts it, with a test
in which 100 blocks took 71 and 73 s before.

# Fourth check: 6b83d56

A model that did not write that commit reviewed it, repeated the check and found no defect.

## Review

**No test was loosened** in 17b15e0..6b83d56. One test is new, and only it enables the new adversary option.

**The new test covers the defect** through a false `certified_after_ms`. It omits no chunk, so a temporary variant
did that instead. The table has the time of 100 blocks with one and four regions; the test requires over 99 s.

| 4 of 13 validators propose | Fix disabled | 6b83d56 |
|---|---|---|
| `certified_after_ms` of 600 (the test) | 71.4 s, 73.1 s | 100.0 s, 100.1 s |
| Blocks without their last chunk | 71.4 s, 74.1 s | 100.0 s, 99.9 s |
| `certified_after_ms` of 0, 50, 100, 200, 300 or 450, or random up to 600 | Not run | 99.9 to 100.1 s |

## Fault runs

Release builds on one machine with 32 cores, beside builds and other tests. Each seed ran once, and runs 29 and 31
overlapped. The checker and the audit found no violation, and every transfer of the load finished. These runs have no
Byzantine proposer.

| Seed | Validators, shards | Transport | Schedule | Seconds | Rate | Other settings | Transfers, reads checked |
|---|---|---|---|---|---|---|---|
| 29 | 16, 4 | TCP | every named step | 120 | 500 | | 64,546, 17,893 |
| 30 | 64, 8 | QUIC | random | 180 | 1,000 | hints; 188 of 930 chunks without replacement | 184,250, 20,624 |
| 31 | 13, 3 | QUIC | kill-shard, slow, pause, rollback, one-way, wipe, kill-all | 180 | 500 | `contention`; 72,631 transfers of the load declined | 95,586, 18,018 |

# Fifth check: protocol version 2

A model that wrote none of the changes after fbd5508 repeated the check, from 9a3ab12 on.

## New promises

| Promise | Source | Checked by |
|---|---|---|
| One sender's payment id executes at most once | api.md | Checker, `repeated-payment` |
| A repeat has the first outcome, and other terms get `payment_conflict` | api.md | Checker, `conflict` clients |
| A `pending` id is unused through that height, and an `expired` one for ever | api.md | Checker; the clients also verify each proof |
| An id executes only within its window, and is `expired` only after it | payment-set.md | **The checker lacked both.** It now has them, and `ignored-payment-window` |
| Pruning never makes a used id look unused | payment-set.md | Run 38, the only one with over 1,026 chunks per shard. Its clients look up only recent ids, so look-ups of pruned ones rest on the gateway's tests |
| A credit is usually in the block of its debit | promises.md | 72% to 90% of the batches in each run, despite the faults |
| Such a credit applies once, after the shard's transfers, and only with its source chunk | api.md | Checker, audit, `kept-credit-root` |
| Balances, statements and events have the credit at `credit_height` | api.md | Checker |
| A killed version-1 network continues with the new binary | CHANGELOG.md | Runs 34 and 41, with the new `--upgrade-from` |

No run has a Byzantine node, a wrong clock, a payout or lost unsynced writes.

## Fault runs

Release builds on one busy machine with 32 cores, two runs at a time. *Short* means blocks of 200 ms, an id window of
60 s and a snapshot interval of 16.

| Seed | Validators, shards | Transport | Schedule | Seconds | Rate | Other settings | Transfers, reads checked | Result |
|---|---|---|---|---|---|---|---|---|
| 32 | 16, 4 | TCP | every named step | 100 | 500 | | 52,766, 16,264 | Passed, before the window checks |
| 33 | 16, 4 | QUIC | every named step | 100 | 500 | | 52,911, 15,210 | Passed at its second start |
| 34 | 12, 3 | default | wipe, rollback, kill-all, kill-shard, partition, wipe | 80 | 500 | upgrade from fbd5508 | 53,177, 19,286 | Passed |
| 35 | 7, 2 | default | random | 480 | 500 | short | 259,903, 53,337 | **Failed:** load generator |
| 36 | 56, 8 | QUIC | random | 120 | 1,000 | | 121,773, 14,680 | Passed |
| 37 | 10, 4 | TCP | random | 150 | 500 | `contention`, snapshot interval 3 | 78,785, 17,549 | Passed |
| 35, on fca2022 | 7, 2 | default | random | 480 | 500 | short | 260,122, 53,876 | **Failed:** early expiry |
| 38, on fca2022 | 7, 2 | default | kill, wipe, rollback, kill-tenth, kill-shard | 450 | 300 | short | 164,004, 72,371 | **Failed:** early expiry |

## Defects

- **An id was `expired` one height early,** in 5 of 30,581 such answers. A replica that is ahead proves the absence at its
  own block, and the gateway took that block's timestamp while naming its own height. None of these ids executed, but the
  answer did not describe its height. 470b77e uses the named block's timestamp, and its test fails without it. Weakening the
  check to "never executes" was rejected, because P5 covers statuses.
- **The load generator reported 1,816 mismatches** for `payment_expired`. The traced transfer had been refused or lost
  through 78 s of faults, so the answer was right. The generator now counts it as never executed.
- **A node reported a corrupt snapshot on an intact disk,** once, in run 35. A read at a past height can load a snapshot
  while the maintenance thread prunes it. That cause is inferred from the log, since a later fault wiped the disk. A test of this
  race counted 17 false reports in 5,000 loads, and none after the fix.
- **Run 33 did not start,** because a port was still bound under a second after run 32. The runner had not waited for its nodes to exit.

The generator of fbd5508 completes no transfer after the upgrade; the changelog requires upgrading it first. Honest
nodes logged `a replica's reply failed verification` up to 4 times in a run. The one examined coincided with a cut link, and
a lost download of the chunk behind a listing entry takes that path. The message was left as it is.

## Planted bugs

One build now holds all mutations, and an environment variable selects one. The full run took 6.5 minutes, of which the
build and the control took 3.5. The control had omitted two of the scripted simulations. It passed, and all 13 mutations were
detected at the first attempt.

## Cost of the checker and the audit

The benchmark checked each case separately, and each check replayed up to the head, so its downloads grew with the square
of the number of cases. It now checks all of a machine's histories at once. The checker also waited for windows of 64 chunks;
now 256 connections each stay with one replica and run ahead.

These runs used 8 validators, 16 shards and 4 million accounts, at a load average of 40 to 80.

| Tool | Transfers with payment ids | Wall | CPU | Peak memory |
|---|---|---|---|---|
| Checker with windows, 160 ms of delay, short history | 2.7 million | 26.2 s, 25.0 s | 16 s, 12 s | 1.0 GB |
| Checker with streams, the same | 2.7 million | 13.9 s, 13.4 s | 17 s, 17 s | 1.5 GB |
| Audit on 8 cores with IFMA | 0.7 million | 6.3 s | 15.5 s | 0.98 GB |
| The same | 2.7 million | 10.8 s | 35.6 s | 1.65 GB |

A third pair of checker runs was lost, because the delaying proxy exited. A transfer takes 505 bytes as JSON and 103 in binary.
The audit was left unchanged. For 40 million accounts and 45 million transfers, the estimate is 13 GB of memory, 70 s on
8 cores and 6.3 GB of downloads. It executes a chunk with same-block credits twice, once for each state root.

# Sixth check: 470b77e

The same model repeated the check after the last fix, with three new seeds and the two that had failed. Each ran once on this
commit, and passed the checker and the audit. No node reported corruption.

| Seed | Validators, shards | Transport | Schedule | Seconds | Rate | Other settings | Transfers, reads checked |
|---|---|---|---|---|---|---|---|
| 39 | 16, 4 | TCP | every named step | 100 | 500 | | 53,058, 17,180 |
| 40 | 56, 8 | QUIC | every named step | 100 | 1,000 | | 102,424, 16,193 |
| 41 | 12, 3 | default | as run 34 | 80 | 500 | upgrade from fbd5508 | 52,890, 20,085 |
| 35 | 7, 2 | default | random | 480 | 500 | short | 261,430, 56,233 |
| 38 | 7, 2 | default | as before | 450 | 300 | short | 166,592, 77,813 |

Every transfer of the new load generator was credited, except for 1,147 in run 35, whose ids expired during the faults. The
runs checked 37,390 `expired` answers. The early expiry was rare, so its deterministic test is the stronger evidence of the fix.

`scripts/planted-bugs` took 6 minutes. The control passed, and all 13 mutations were detected.

# Seventh check: protocol version 3

A model that wrote none of the changes after 7925735 repeated the check, and followed the runbook under load. It found no
violation of P1 to P6, and one missed target: [a backlog on saturated CPUs](#backlog-after-a-halt).

## New promises

| Promise | Source | Checked by |
|---|---|---|
| A late chunk is final once, at the height that clients see, and contradicts no `expired` or `pending` | late-inclusion.md | Checker and audit, mainly run 44 |
| Same-block credits apply once, also beside late chunks | late-inclusion.md | Checker: 69% to 99% of the batches in each run |
| Answers verify across changes of the validator set, and a rotated key cannot connect | changes.md | Run 52 |
| An absent replica is replaced | repair.md | Run 51 |
| A shard with a certified snapshot survives the loss of all its replicas' disks, with its payment ids | shard-recovery.md | Runs 51 and 55 |
| Chains of 0.1.0 and 0.2.0 continue | CHANGELOG.md | Runs 43, 45 and 55 |

No run has a Byzantine node, a wrong clock, a payout, lost unsynced writes, a pruned payment id or over 16 validators.

## Fault runs

Release builds on one machine with 32 cores, at a load average of 30 to 150, with the default transport. Each ran once and passed the checker and
the audit, and every transfer of the new load generator was credited. Runs 51 to 55 used a script instead of the fault runner, with the same clients and checks.

| Seed | Commit | Validators, shards | Faults | Seconds | Rate | Late chunks | Transfers, reads checked |
|---|---|---|---|---|---|---|---|
| 42 | c69323c | 16, 4 | Every named step | 130 | 500 | 0.3% | 68,225, 16,398 |
| 43 | c69323c | 12, 3 | Upgrade from 0.1.0, then wipe, slow, rollback, kill-all, kill-shard, partition | 90 | 500 | 0.6% | 58,126, 19,499 |
| 44 | c69323c | 10, 3 | Slow between five other kinds; blocks of 500 ms, id window of 60 s | 150 | 500 | 4.2% | 78,695, 19,378 |
| 45 | 91123b9 | 12, 3 | As run 43, from 0.2.0 | 90 | 500 | 2.8% | 58,199, 20,834 |
| 51 | c69323c | 16, 4 | All replicas of a shard wiped, a repair after 32 blocks, a replaced disk | 190 | 300 | 0 | 62,248, 23,307 |
| 52 | c69323c | 12, 3 | Both procedures for a stolen key, and a replaced validator: four epochs | 220 | 300 | 0 | 73,076, 26,014 |
| 53 | c69323c to 91123b9 | 12, 3 | Rolling upgrade | 120 | 500 | 0 | 63,570, 16,356 |
| 55 | 91123b9 | 16, 4 | Upgrade from 0.2.0, all replicas of a shard wiped, a replaced disk | 190 | 300 | 0 | 64,654, 25,673 |

In runs 51 and 55 the archive was stopped while the shard recovered, and all four replicas logged that they downloaded the certified
snapshot. The shard, of 505 accounts, ran again 5 s after their start. The archive then supplied the history for the checks.

## Runbook

| Procedure | Result |
|---|---|
| Rolling upgrade of 13 nodes | Each validator was ready within 3 s. The 44 blocks were all 1,000 ms apart; 5 needed a second round, and 5 lacked one chunk. The slowest credit took 4.1 s |
| Stolen key, both cases | Each change took about 40 s. A node with the old key connected to no peer. The page omitted the new machine's observers and API address |
| Replacing a validator | Two changes in 86 s. The old node was released 29 s later |
| Replacing a disk | Ready after 2 s, and no history was missing 20 s later |

## Backlog after a halt

The target: after a halt of 60 s at half of the capacity, with a full window of payment ids, the backlog is gone within 120 s.
Six validators with 2 shards and 200,000 accounts ran for one window, were all killed, and started 60 s later. The load continued throughout.

| Limit of the capacity | Commit | Id window | Capacity | Offered | Result |
|---|---|---|---|---|---|
| `max_chunk_bytes` of 600,000 | 91123b9 | 150 s | 3,400/s | 1,700/s | **Met:** gone after 84 s, at about 3,200/s. All 587,262 transfers were credited |
| All nodes on 4 cores, shared with other work | c69323c | 180 s | 17,400/s | 8,700/s | **Missed:** the backlog grew. The load average rose from 35 to 140 meanwhile, so this run proves little |
| All nodes on 2 cores, each in its own scheduling group | 91123b9 | 150 s | 14,000/s or more | 7,000/s | **Missed:** the chain executed 5,900/s over the next 115 s, and the generator learned of far fewer |

So old ids no longer limit the drain, but CPU does. The same two cores carried 14,000/s without a refusal, and about 9,000/s when offered 24,000/s.
During the drain, the event loop and transport took 33% of the CPU, validation 22%, admission 17% and the API 12%, and no function had over 5%.
The top entries are mempool look-ups on the event loop. Each resent transaction is checked against the state before it is refused, and each pooled one goes to
the producers again every 2 blocks. Neither was changed, so their shares of the loss are not known. Six processes on two cores also
defeat the order of thread niceness, which protects validation on a machine with one node. The runbook states the limit.

## Repeat on 92145a2

Each run passed the checker and the audit at its first attempt, and every transfer of the load was credited. The later changes to payouts,
backups and output files were not part of this build.

| Seed | Faults | Seconds | Late chunks | Transfers, reads checked |
|---|---|---|---|---|
| 46 | As run 42 | 110 | 1.1% | 58,312, 18,677 |
| 47 | As run 44 | 150 | 7.9% | 79,159, 21,569 |
| 51 | As before | 190 | 0.1% | 63,111, 27,285 |
| 52 | As before | 220 | 0 | 73,766, 29,864 |

# Eighth check: 22413ff on separate machines

A model that wrote none of the product repeated the check on virtual machines in four regions, with round trips of 60 to 160 ms and an MTU of 1500.
Their traffic passes through tunnels that use their own cores.

## A second recorder and checker

So that the verdict does not rest on `basalt-check` alone, a temporary Python program recorded and checked its own HTTP requests. It signs and models
from the documents, and uses the SDK only to verify balance proofs. It opens 16 accounts across the shards, and pays between them in a currency that
the load does not use. Each request goes to a random node, stopped ones included.

| Promise | Requests | Check against the final statements |
|---|---|---|
| P1 | Submissions, look-ups and heads | Every reported outcome has the final id, terms and heights. A decline never changes. Each height has one hash |
| P3, P4 | Statements in pages from different nodes; overdrafts | Each debit has one credit with the submitted terms, within 10 blocks unless its shard stalled. No balance is negative, and their sum is constant |
| P5 | Reads with and without `min_height` | Each balance is the model's at its height. That height is at least `min_height`, or that of every earlier reply |
| P6 | Expiries of 2 to 5 blocks | Nothing executes that was `rejected`, only `not_accepted`, never sent or past its expiry |
| Payment ids | Two signatures of one payment at once, two terms at once, later repeats and other terms, unsent ids, ids near the end of their window | An id executes once. A repeat has the first outcome, a conflict has other terms, and `pending` and `expired` are true |
| Same-block credits | A proved balance at the reported `credit_height` | It includes the credit |
| Listings | Four event streams that move to another node every 4 s | They equal the statements |

After each run it plants five errors in its record, such as a lost event and a rejection of an executed transfer, and must detect them. P2 is left to the audit.

## Upgrade and faults

32 validators with 4 shards ran on 8 machines of 2 cores, and an archive on the clients' machine. The binary of 0.1.0 created the chain, and its generator sent
19,947 transfers. All nodes were then killed and started with the new binary, and 500 sampled balances were unchanged. These faults followed within 170 s, at 1,000 transfers/s:

| Fault | Seconds |
|---|---|
| One machine's nodes killed; another's paused; a third's disks wiped | 15; 15; 5 |
| Two machines partitioned from the other six; four from four, which halted the chain | 14; 12 |
| Power loss with unsynced writes dropped, on one machine; on all eight | 7; 6 |
| All replicas of a shard killed; all validators killed | 12; 3 |

All 195,072 transfers of the new generator were credited, 90% of them in the block of their debit. `basalt-check` and the audit passed from the genesis. The second checker
found no violation in 873 executed transfers, 271 repeats, 352 conflicts, 199 expired ids, 1,390 reads and 234 proved balances at a same-block credit.

The longest credit took 15 blocks, behind the killed shard. After the power loss, nodes quarantined torn tails of their credit and root logs, and deleted unreadable index
segments; the statements were complete afterwards. No node exited by itself. This run had no Byzantine node, wrong clock, payout or loss of all of a shard's disks.

## Changes and repair under load

200 validators with 16 shards ran on 25 machines of 4 cores, at 6,250 transfers/s (`skewed`) and 200 reads/s from two more. That is the peak's load per machine.
To shorten the waits, the genesis had 400,000 accounts, an id window of 40 s and a `repair_after_blocks` of 40. It ran once.

`scripts/replace_validators.py` added 34 successors, rotated a key, and moved 34.0% of the stake in four steps, which took 24 minutes in all. Each step was active 93 to 103 s
after its submission, and the three waits for new snapshots took 208, 342 and 357 s. Three machines were destroyed a second after the last step, with 24 validators, 12% of the stake and 25 replicas.
All were replaced within 62 blocks.

| Measure | Target | Rotation and three steps | Last step and destruction |
|---|---|---|---|
| Seconds of load; transfers, all credited | | 1,290; 8,063,346 | 225; 1,405,500 |
| Mean block interval | 1 s | 1,000.0 ms | 1,000.2 ms |
| Credit p99 of the worst 10 s | 4 s | 1.74 s | 3.57 s |
| Credit p50, p99, maximum | | 1.07, 1.60, 4.22 s | 1.13, 2.09, 4.63 s |
| Omitted and late chunks | | 0, 0 | 3, 3 |
| Second checker: executed transfers, repeats, conflicts | | 6,182, 2,004, 2,225 | 1,150, 397, 402 |
| Second checker: proved balances at a same-block credit | | 1,834 | 323 |

The audit passed from the genesis, with 9,476,980 transactions. Each load machine's history passed `basalt-check` against half of the shards, so half of the transfers were compared with their source shard.
The second checker found no violation.

- **The load had a gap of 65 s,** during the last wait for snapshots. The run was planned for 15 minutes, but a snapshot also holds the expired ids of at least 512 chunks, so the waits grew under load
  despite the short window. The second generator got a `network.json` without the retired validators, and the checks also got none of the destroyed ones.
- **The second recorder started after the rotation,** so only the load generator's history covers the first two changes.
- **Released validators kept running** and gave only retryable errors, or timed out on `/v1/head`. Their logs repeat `handshake rejected`, which advises comparing the genesis and keys, and their phase is `stalled`.

## Repeated on commit 5c0b283

The upgrade run was repeated on 8 machines of 2 cores with an MTU of 1500: a chain of 0.1.0, its upgrade, kills, a pause, a wipe, one partition and a power loss of all machines.
The audit, `basalt-check` and the second checker passed, and that checker found its five planted errors. Later commits change the order of snapshots in a backfill, how long a complete block
waits after an omission, and the wallet's payout names.

# Ninth check: 46002d4 on one machine

A model that wrote none of the product repeated the check with release builds, on 12 cores of one busy machine, with up to five runs at a time.
Each seed ran once. `basalt-check` and the audit found no violation in any run, but **runs 63 and 69 failed, and the schedule of run 65 stopped early.**

| Seed | Validators, shards | Faults and changes | Seconds | Late chunks | Transfers, reads checked | Result |
|---|---|---|---|---|---|---|
| 60 | 16, 4 | Every named step | 150 | 15 | 81,076, 32,295 | Passed |
| 61 | 12, 3 | Upgrade from fbd5508; wipe, slow, rollback, kill-all, kill-shard, partition, pause | 120 | 1 | 74,593, 29,133 | Passed |
| 62 | 10, 3 | Slow between five other kinds; id window of 60 s | 180 | 31 | 95,245, 38,464 | Passed |
| 63 | 13, 3 | Random, with `contention` | 200 | 4 | 104,792, 20,190 | **Failed:** load generator |
| 64 | 16, 4 | An addition, a rotation, a replacement and a removal; a repair after 60 blocks; all replicas of a shard wiped | 420 | 0 | 152,402, 97,149 | Passed |
| 65 | 16, 4 | Upgrade from fbd5508; an addition; a repair after 600 blocks | 420 | 0 | 161,632, 177,834 | **Stopped:** `validator join` |
| 66 | 7, 2 | Upgrade from fbd5508; all seven keys rotated in turn, over TCP | 420 | 1 | 165,553, 172,887 | Passed |
| 68 | 16, 4 | Upgrade from fbd5508 at height 289; then as run 64, with a repair after 600 blocks | 420 | 1 | 188,818, 103,046 | Passed |
| 69 | 10, 3 | Slow, with `contention` | 150 | 49 | 80,324, 33,989 | **Failed:** load generator |

Runs 64 to 68 used a temporary script, with an archive and two probes. Each change had one fault after its submission and one near its activation:
a kill, a pause, a kill of all nodes, an old or empty disk, or in run 66 a partition. Run 62 and those from 64 on had blocks of 400 or 500 ms.

In all, the checker compared 46,754 credit batches, 41,173 of them in the block of their debits, and 10,665 listings. For payment ids it checked 636,117 answers
with an outcome, 2,228 conflicts and 378,844 `expired` answers. No run had a Byzantine node, a wrong clock, a payout or lost unsynced writes.

The checker rejected each of ten corruptions of one reply, in the histories of runs 64 and 68: a balance, a read's height, a block hash, a debit height, a same-block
credit height, an executed transfer called `expired`, a used id called `pending`, an expired id called `credited`, a lost event and a repeated statement entry.

## Defects

These were not fixed by this check.

- **`basalt load` reports correct declines in a late chunk as mismatches.** In run 63, block 60 included shard 1's chunk. Shards 0 and 2 had applied its batches
  after their own transfers, and block 61 included them. The generator's model assumes that a credit above its debit's height precedes the chunk's transfers.
  That explains all 13 mismatches, and all 20 of run 69, which was chosen to reproduce them. credits.md and `chunk_forms.rs` have the same false rule, that a credit
  funds any transaction of the next block.

  ```sh
  basalt-faults run --binary target/release/basalt --dir run-69 --seed 69 --validators 10 --shards 3 \
      --seconds 150 --workload contention --schedule slow -- --block-interval-ms 500
  ```
- **The directory of a test network from fbd5508 is no bundle,** contrary to the runbook: `validator join` fails because it lacks `peers.json`. Repeating
  `testnet init` with the new binary writes that file, as run 68 did.
- **Honest nodes still log `a replica's reply failed verification`,** up to 5 times in a run. The cause was not traced.

## Review of the probe's change

**46002d4 was less strict than its parent.** It recorded an invalid descendant as a failed request, and gave no verdict on the proof. The commit "Fail the probe on an invalid
descendant or epoch proof" (12599e3) corrects that; a second model read and accepted it. Each version of the `conflict` clients ran behind a proxy that flipped one bit in replies.

| Replies | Parent | 46002d4 | Corrected |
|---|---|---|---|
| Intact, across a change | Fails wrongly | Passes | Passes |
| Corrupt payment proofs | Fails | Fails | Fails |
| Corrupt blocks, across a change | Fails, as with intact ones | **Passes,** after 123 of them | Fails |

The proxy needed corrections first: it had refused listings, and had corrupted no proof. The second probe of runs 64 to 68 was the corrected one, and linked 487 heights of
ended epochs. No probe history of runs 60 to 68 has an invalid response, so the gap hid nothing there.

## Fixes and their review

A model that did not write it accepted "Order a late chunk's credits by its execution height in the load model". For a chunk executed at `p`, `validate_applied_ages` admits only inbox batches with
`debit_height < p`, and a same-block source executes at `p`, so its debit is at `p` or above. The model splits credits at that height. Debit heights are inclusion heights, which covers late sources,
and after a fallback a later chunk applies the batch from its inbox. The new sentences in credits.md and `chunk_forms.rs` follow from those rules.

The two failed runs were repeated once each on 40c0867, with the same arguments, together on 12 cores of a busy machine. The load generator, `basalt-check` and the audit passed both.

| Seed | Late chunks | Transfers whose credit the fix reorders | Outcomes replayed | Mismatches |
|---|---|---|---|---|
| 63 | 6 of 223 | 11 | 100,208 | 0 |
| 69 | 55 of 883, 4 of them by two blocks | 82 | 75,042 | 0 |

By reading, one gap remains: if the generator cannot fetch its remaining blocks within 10 s, it treats their chunks as on time, and its warning names only the chain figures. Neither run printed that warning.

The runbook now gives the `testnet init` step for a test network of an earlier release. The "failed verification" warning was reworded, because `verify_events` also rejects a reply
when its chunk cannot be fetched. That cause was found by reading, not traced in a run.
