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

- With up to a third of stake stopped and not yet recorded as absent, finality was not on schedule after 10 s in 20
  of 3,452 such seeds, and in 5 of 2,347 with proposers drawn without replacement. Each round with a stopped proposer costs its timeout.
- A replica does not compare a certified chunk's incoming batches with the inbox. It reports a captured committee's
  overdraft, while an inflated credit is caught only by the model.
- `false_parts` fails again since spare parts became adaptive: with none, one faulty relay can confirm a part and
  withhold it, and a member that receives no part never pulls.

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
