# Simulation

The protocol had never run under faults. Process tests run a block a second and cannot repeat a failure, so
the sans-IO node got a second driver with virtual time.

## Design choices

- **Signatures.** BLS is replaced by multiplication modulo 2^128, which aggregates the same way. Everything
  else is production code, the store included. 14,000 seeds took 2,477 CPU seconds, 0.18 s each.
- **Forged chunks** come from the production builder on a falsified ledger or state. A chunk with flipped
  bytes fails the first hash check and tests nothing behind it.
- **Each seed enables a subset** of faults and behaviors, because one invalid share gets a validator banned
  for 600 s and ends its other behaviors.

## Bugs found

Seeds refer to the generator at the time; a scripted test is named where one exists.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| Seeds 223, 311 and others | 1.3 s blocks after clocks were corrected | A quorum with fast clocks moved the schedule into the future, by up to a day. Nodes then waited a whole interval after each finalization | While the head's timestamp is in the future, heights are paced from the proposal's arrival, 20 ms slower than the interval |
| Seed 1302 | An honest node banned an honest peer | Blocks that start above the next height, as an answer to an earlier process does, counted as invalid | Ignore them |
| Seed 3100 | Credit details stayed missing after corruption | The only scan ran at start-up, and a corrupt record counts as present until it is read | Scan every 16 blocks |
| Seed 12080, `false_head_replies` | A restarted validator never voted again | A quorum without it needed a faulty validator's reply, which claimed height 2^64-1. The chain advanced, so the halt rule never applied | Resume from an intact log 8 blocks above the heads of a quorum that includes the node |
| Reading, then `each_behavior` | A replica never got its state | Faulty replicas offered the newest chunk as a snapshot, which is authentic, and served nothing | Rank sources by failed downloads before height, and collect fresh offers |
| Reading, then `validator_resumes` | Halt although a quorum was up | Peers reported a head and lost it in a power loss. The restarted node waited for that block, which needed its vote | Query again after 3 s without progress |
| Reading, then `shard_recovers` | A suspended shard never resumed | Its one replica had downloaded its only snapshot, and the header that authenticates it was pruned everywhere | Take a snapshot of a shard that has stopped for 16 blocks |
| The trace of that test | A second download of the same snapshot started | The busy flag was cleared between loading and installing | Clear it after installing |
| `false_parts` | Honest chunks omitted with one faulty validator of ten | Consecutive parts took adjacent slices of the stake table, so one validator was all five relays | Spread the relays of a witness over the table |
| Seeds 20914, 7939 | No block for 14 s or more with a quorum up | Validators that had lost their vote logs could not propose, and each round without a proposal waited for a longer timeout | Such a proposer broadcasts its timeout vote at once, and the others follow. Drawing proposers without replacement was tried first: it fixed seed 20914, but seed 7939 failed with it |

No seed broke P1-P6, and 824,466 mutated messages caused no panic. A first guess, that `shard_recovers` fails as
soon as endorsers prune the chunk, was wrong: the replica also learns headers by replaying blocks.

## Open findings

- [credit-check.md](credit-check.md) covers inflated credits, and forwarded transactions with invalid signatures.
- `witness_bytes` and `certified_after_ms` are not endorsed, so one faulty proposer can lower every byte budget. The
  planner now assumes at least 200 bytes per endorsed transaction, which limits that to about a third. A budget then grows by at most 1.6 per block.

## Planted bugs

Each ran alone on seeds 0-199.

| Bug | Failing seeds |
|---|---|
| Vote record not written | 110 |
| Endorsed chunks not synced | 76 |
| Transaction signatures not verified | 6 |
| Receipt proofs not verified | 4 |
| Block signatures not verified | 4 |
| Read barrier one height too low | 2 |
| Locks ignored | 1 |
| A delayed credit applied twice | at least 40 |
| Quorum lowered to half | 0, then 191 after adding a check of each commit's stake |
| No silent heights after a lost disk | 0; `proposer_that_loses_its_disk` was added and catches it |

## Tests that were wrong

- The block rate check allowed 500 ms of jitter, but a block on schedule is 600 ms later if it waits for the
  endorsement timeout. It now allows 600 ms over 5 blocks, and also demands 10 blocks in 11 s.
- The pruning check applied the retention limit to archives.
- `saturated_ring` expected an inbox size that the grants never allow. Its next precondition, demand above
  the grant at half the heights, ignored admission control. It now needs that once per shard, and a third of the load refused (49% was).
- `mutated_messages` let its target relay parts that the test had re-signed with an honest producer's key.
- `twelve_seats` stopped after 1,000 blocks, too few to be sure of a random capture. It now runs until the first.
- The count of runs delayed by stopped proposers looked only at rounds 0 and 1 (seeds 5544, 6980). It now looks at
  the rounds that were entered.

## Independent review of those changes

A model that wrote neither the protocol nor the simulator judged each change. Several of the original checks were never
committed, so the list above was the evidence for them.

| Change | Verdict | Now |
|---|---|---|
| Jitter from 500 to 600 ms | The original was wrong, the replacement too broad. Of 12 examined seeds that missed 5.5 s, 10 were on schedule but for the endorsement timeout, and 2 were slow | 5.5 s; 5.6 s only for a block that lacks a chunk; 10 blocks in 11 s |
| Exemption for stopped proposers | Strictness lost | Removed, and the system fixed (below) |
| Archives exempt from retention | Correct: an archive keeps everything, and its endorsed chunks are still checked | `archive_replays` added |
| `saturated_ring` precondition | Strictness lost: one saturated height per shard is not saturation | Demand above the grant at half the heights again, with 4 times the load |
| `twelve_seats` for 8,000 blocks | Correct: the assertion is unchanged. But its 1,500-block control would pass with 12 seats about 2% of the time | The control checks every committee of every size and shard |
| The mutation target relays no parts | Too broad | Only parts that the test signed again are dropped |
| No block rate check and 180 s for Byzantine seeds | Strictness lost, and never needed | 30 s like all seeds; 10 blocks in 11 s plus 3 s per Byzantine round |

The review also changed two things. Producers now send a chunk's body after its
certificate, so the checker, which learned bodies from that message, falsely failed 272 of 2,347 seeds. It now reads
them from honest endorsers' disks, which is the actual guarantee. The adversary built its forgeries from the same
message, up to 450 ms into the window. It now decodes the witness parts.

A second model, which wrote neither change, judged both **at least as strict** as the originals:

- The checker used to accept a body that any node had sent. An honest producer's body must now be on an honest
  endorser's disk. With the endorser's `put` removed, 16 of 16 seeds fail with P1; unmodified, 16 of 16 pass. Two limits
  predate the change: a body that the adversary sends counts as available, and one honest copy suffices. Each endorser's
  own copy is checked only at its restart. An intermediate version also checked the first endorser's when it endorsed.
- The adversary builds the same forgeries earlier, so more can arrive in time. If decoding failed, it would silently
  withhold the chunk instead, but the tests require each behavior to occur and each invalid chunk to cause four bans.
  This verdict rests on reading the code and those tests.

### Finality within 10 s with a third of stake stopped

| Variant | Result |
|---|---|
| Before | 9 of 2,347 seeds needed the exemption. Four stopped proposers in a row took 6.0 s |
| Timeouts grow with proposals and every fourth round; locks and acknowledgements reach later proposers; a locked block is fetched from its reporter | Seeds 1116 and 6433 still failed: 0.65-1.6 s per round, and blocks of one proposer record no absence |
| Also query the next four proposers, and skip the silent ones | 0 of 5,315 seeds fail. Four stopped proposers take under 3 s |
| The same after an unrelated change of timing | Seed 9239 failed: both relays of a group were stopped, three times in each of two rounds, and a bare quorum needs every group. Proposers now prefer relays whose acknowledgement has arrived (`proposals_avoid`) |

The parts of the second row were not measured separately. They have a cost: with every disk at 1 s latency, 13 blocks took
78 s instead of 70 s. Queries were chosen over inferring silence from timeout broadcasts, because a round that ends
through its collectors has no broadcast.

### Bugs found by reading

Each named test fails on the earlier code.

| Test | Bug | Fix |
|---|---|---|
| `detected_rollback` | A detected rollback was kept only in memory, like the peers' evidence. After all nodes restarted, the validator resumed and **signed a second proposal** for its round | Mark the vote log as outdated on disk |
| `request_flood` | Requests served from memory had no limit: 20,000 requests got 20,000 blocks | A quota per peer and block interval |
| `oversized_proposal` | Relays forwarded a signed proposal of up to 10 MiB to their groups before validating it | A size bound from the shard and validator counts |
| `rounds_without` | Blocks from round 2 on had no acknowledgements | Send them to each round's proposer |
| `false_parts` | Aggregators dropped the valid endorsements of a relay that they had banned, and a small committee missed its quorum | Endorsements count unless the peer has sent an invalid share |
| None: the simulator does not charge for event loop time | Any peer could replay a faulty proposer's invalid certificate, at one pairing each, without being banned | Skip the certificates of a banned proposer |

Accepted: resuming after 3 s of a suspected halt, or 8 blocks above a quorum that includes the node, goes beyond
resuming only on proof of a halt. Liveness needs both when one validator is silent or lies. Both need an intact log and
no evidence of a rollback, so the only added risk is an undetected old disk, which counts as faulty stake. No flaw was
found in the read barrier, the locking rules, the seed or the attendance rules.

## Later failures of scripted tests

Both tests were left unchanged.

- `saturated_ring` showed chunks using 3 of 6 granted credits under overload. Mempools kept transactions whose nonce
  another had used, and selection listed too few spare candidates. Both are fixed.
- With 1 s on every disk, blocks took 8 s, because each height relearned its timeouts from round 0. Round timeouts now
  allow for the node's own write time.

Seed 9084 then failed in the full run: an observer gave up a chunk's credit details after 60 requests during a 117 s
partition, which left a gap in its statements. Details are now given up only beyond retention.

## Review of the fourfold load in `saturated_ring`

A model that wrote none of the three versions compared them. Verdict: the version of 3a1766f is **at least as strict** as
both earlier ones. It needs the original 10 saturated heights per shard, keeps the later check of refusals, and has the same
seed, limits and final assertions. All three were run on the same code:

| Code | Original (a32c453) | Weakened (bb4a542) | Fourfold load |
|---|---|---|---|
| Unmodified | Passes, 19 of 19 heights saturated | The same | The same |
| No grants at full demand, so the ring deadlocks | Fails | Fails | Fails |
| Grants never bind | Fails | Fails | Fails |

The original load saturates the ring today, so the test now runs at both loads.

## Four of 10,000 seeds missed the block rate

**Seeds 4154, 6175 and 6179** had one cause. With nearly a third of stake stopped, a chunk found no quorum although
every running validator endorsed it, and the next producer waited for it and built nothing. The third block had a timely
chunk of every shard, but since 4c25e09 its proposer waited the full 600 ms for a chunk of the parent's height, which
did not exist. That block was the fifth of the check, and 4 to 77 ms too late. The check allows a further 100 ms only
for a block that lacks a chunk.

| Option | Result |
|---|---|
| No wait after two omissions | Not built. It leaves the case of one omission, and a faulty producer could again replace a late chunk |
| End that wait 100 ms before the deadline, unless the network is loaded | Chosen. The three blocks are final about 100 ms sooner. Without load, a chunk that is certified 1.5 to 1.6 s into its height now loses to a certified successor |

A block after one in which most shards had no timely chunk still waits until the deadline, as does one with a chunk that
is two blocks late. The check can therefore still fail in the same way, most easily with one shard.

**Seed 4769** has another cause, which is **not fixed**. The seed passes now only because its timing has changed. Four
of 13 validators are Byzantine, and three honest ones restart, so height 76 halts for the 7 s that those wait before
they resume. Byzantine timeout votes meanwhile advance it to round 5, where timeouts have grown to about 4 s. That round
has an honest proposer, but resumed validators abstain from it. Rounds 6, 7 and 8 have Byzantine proposers, and the
first two took 4.2 s each. The check counts Byzantine proposers from round 0, whose proposer was honest, so it allowed
nothing for these rounds. Its 3 s for each would also be less than they take.

## Seeds with holds, regional committees, cycle clocks and prefetch

A seed now takes about 2.8 s of CPU time (the mean of 24), so 10,000 need eight core-hours. All 925 that ran on 9db51dbc passed, and 2,848 of 2,850 on 6b775175.

**Seeds 6502 and 6944** panicked in the workload. It settled a hold of replaced blocks again, and a restart of the chain had undone the opening of the account that had to sign. It now skips such holds. No node was at fault.

All 10,000 seeds then passed on 8e9ea9f0 with that fix. The limits of 020b25ed on admission came later.
