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
