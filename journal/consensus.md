# Consensus, timeouts and recovery

## No speculation

The starting design builds chunks on a proposal that is not yet final, so that slow voting overlaps the
next window. That needs a state overlay, receipts of unfinalized chunks, and restarts of the window. It was
left out until measurements asked for it, and they did not. On the reference network a proposal is final
250 to 300 ms later, so even a block that waits for the 600 ms timeout is final at 925 ms (p50) or 1,000 ms
(p99). The mean interval was 1,000 ms in every tuning run. A late height is made up by starting the next early.

Duties come from the state two blocks back, so transfers and receipts can go to known producers in advance.

## Certificates off the critical path

Verifying 64 certificates takes 95 ms of wall time with 8 validators on 4 cores.

| Option | Verdict |
|---|---|
| Prevote at once, precommit after verification | Kept. The proposal arrives at 400 ms, and verification and the prevote certificate both finish at 500 ms, so verification adds almost nothing |
| One summed signature per block | Built later (`certificates.md`). By the primitives' costs it saves about a quarter, since the 64 pairings remain, and no certificate could be checked alone |
| Broadcast each certificate early | Not built: 51,000 more messages inside the window |

Prevoting on an unverified block is safe because Tendermint's locking argument does not use validity, and
only verified blocks are locked.

## Collectors and round changes

One collector per region costs each voter four small messages per step, and needs no round-trip
measurement. Malachite's state machine supplies the lock rules. Its nil votes and their timers assume gossip,
so a round instead ends with a certificate of timeout votes that commit to nothing.

| Timeout | Value | Reason |
|---|---|---|
| No proposal | 400 ms after it is due | Proposals arrive within 150 ms of the deadline at p99 |
| Proposal but no commit | 900 ms more | Three times the measured voting time |
| Late acknowledgement | 180 ms after the quorum | Above the longest round trip, 160 ms |

`simulation.md` has the later changes to timeout growth.

## One acknowledgement for four jobs

Attendance, confirmation of durable chunks, the read barrier and rollback detection all need a recent
signature of each validator on the chain. Late precommits would not do: a validator that missed the round
has none, and a precommit says nothing about its shard. A separate acknowledgement costs one signature per
validator and height, outside the window.

## Model checks

`cargo test -p basalt-node-protocol --test model` explores 215,826 states of locking, round change and restart
with the production voter, and 3,833,324 states of rejoining after disk loss. Each fails when weakened:
without logged precommits, without locks sent to the proposer, and with one silent height instead of two.
A first rejoining model with unlimited disk losses did not finish in 6 minutes and was bounded to two. The
models do not cover timers or resuming from a log; the simulator does.
