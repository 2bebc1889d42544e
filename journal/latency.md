# From a submission to its finality

## Floors

With credits in the block of their debit, a transfer waits for the next chunk and then for one height. The floors below
count only the reference network's one-way delays, averaged over the regions of proposer and voter. A quorum needs three
regions, and a committee all four. The measurements are means on the reference network at 25,000/s, before the changes below.

| Step | Floor, ms | Measured, ms |
|---|---|---|
| Client to producer, and finality to client | 43 | About 110 |
| Receipts, witness and endorsements, until the proposal | 234 | 370 |
| Proposal to voters | 43 | 61 |
| Prevotes | 56 | 117 |
| Precommits | 52 | 94 |

Of the first row, the load generator's linger takes 7 ms, admission 4 ms at each of two replicas, batching 8 ms, the
build 9 ms and the status request 9 ms. Executing the chunk is 8 ms of that request, so pushing results would save a
nearby client only 1 or 2 ms, and was not built. The three disk syncs take 5 ms each, and safety needs them all.

A replica now forwards at once in the last 130 ms before a chunk, at most every 8 ms. That should save the 8 ms of batching.

## Voting

Eight validators verify a block at once on four cores, which takes 68 to 78 ms. A collector handles about 100 µs of work
for each of several hundred votes and copies.

Each row is one run of `basalt-sim --load healthy --hosts 100 --cores 3 --log-normal-stakes --rate 0 --seconds 6`, with
the same proposers. Three cores give about the real verification time. The model's voting takes 330 ms, and the idle
real network's 267 ms, so the real gains are probably smaller. Times are means from the start of the height.

| Change | Proposed | Final | Verdict |
|---|---|---|---|
| None | 274 | 604 | |
| Verification at the priority of witnesses | 274 | 575 | Kept for complete blocks |
| Copies in descending order of stake | 273 | 584 | Kept |
| The proposer's 600 spare certificates leave 20 ms later | 273 | 603 | Kept, see below |
| Certificates through two relays per group, spare prevote certificates after 200 ms | 273 | 590 | No |
| Two previews | 299 | 619 | No |
| Two previews, stake order and the 20 ms | 292 | 592 | |
| The same with three previews | 295 | 601 | |
| The same with two previews and the lower priority | 297 | 588 | |

- **Priority.** With the lower priority for all blocks, two overload tests failed, one with 93% of its chunks. A block that
  omits chunks is therefore still urgent, so that it overtakes their witnesses.
- **Spare certificates.** The simulator sends in order, but QUIC serves the regions in turn, so the proposer's own region
  got its last copy after 800 packets instead of 200. The gain is calculated: about 20 ms for a quarter of the voters.
- **Certificate relays** gained 6 to 14 ms. The simulator omits the 2 to 3 ms in which a relay would verify each certificate,
  and faulty relays would cost a block 200 ms.
- **Previews** were the expected large gain. The proposer sent the certificates that it had, 25 at a time, and voters
  verified them before the proposal. Verification then ended 16 ms after the proposal instead of 58 ms. But half of the
  certificates arrive in the last 30 ms, so previews delayed the last aggregators and the proposal itself. Under load they
  shortened voting from 404 to 357 ms, against 333 ms for the lower priority, in runs with unequal backlogs. The commit
  "Verify most chunk certificates before the proposal arrives" has the code.
- **Event loop.** A vote no longer polls every component, which took up to 45 µs. The simulator has no cost for that, so the
  gain was not measured. Applying a proposal takes under 2 ms, and its committees were already drawn in the job.

## Faults

| Seen on the reference network | Probable cause | Change |
|---|---|---|
| With a fifth of stake slow, blocks of 30 and 43 chunks whose certificates appeared 150 ms later than usual | A validator that sends 300 ms late reads the network time 150 ms early. Nearby voters saw it only 140 to 300 ms slower than a distant healthy proposer, so no quorum skipped it | Latencies exclude the distance to the region, and the margin fell from 300 to 240 ms |
| Empty blocks of a later round, although most chunks were certified in time | A proposer that is over a block behind drops certificates, and each was sent once | Aggregators repeat them after 350 ms without a proposal |
| A debit took 9.8 s in the run with a power loss | A restarted replica accepts transfers 5 s before it has all connections, and the second broadcast came 8 blocks after the first | Each further pair of producers gets a copy |

Each cause is inferred from blocks and metrics, and has a simulator test that fails without the change.

The new timing also exposed a stale read. A validator that resumed with old memory answered a waiting read from the
acknowledgement of a later process. Waiting reads now query a quorum once the validator stops voting.
With nine of ten validators stalling, 3 to 8 of 60 seeds recorded one of them as absent. Now none does, because a
stalling validator is not marked late while too many stall.

## Blocks of 500 ms

From `--load healthy --cores 3 --rate 10000 --seconds 10 --block-interval-ms`, with 160 validators, one run each:

| Interval | Credits | Finalized | Debit p99 | Credit p99 | Last certificate | Final |
|---|---|---|---|---|---|---|
| 1,000 ms | Same block | All | 1.54 s | 1.54 s | 288 ms | 500 ms |
| 500 ms | Next block | All | 1.08 s | 1.57 s | 197 ms | 421 ms |
| 500 ms | Same block | 3,700/s | 10.4 s | 10.6 s | 277 ms | 504 ms |

Round trips limit them. The planner aims at 78% of the 300 ms timeout, which is the 234 ms floor of the exchange, so it
shrinks chunks to their minimum. The height as a whole also needs the entire interval.
