# Restarts of the chain

## Problem

After a restore of the whole network, both branches had one signing domain. Nodes guessed from timestamps and from
reported resets which branch a block belonged to. About 40 fixes (`vote-reset.md` and the `bug-*` files on restores) left
five tests of the node that were expected to fail, and clients had no defense at all: a delayed payout row paid twice, and
the receipt of an undone transfer verified. `restart-review.md` has the attacks on the first draft.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How a signer gets its domain | Pass the incarnation id as a `Hash`; put it into the epoch; a type of its own | `SigningDomain`. With a `Hash`, a forgotten `chain_id()` compiles and works until the first restart. The type made the compiler list the call sites. A new epoch would change hashed state, and clients follow epochs by themselves |
| Whether a `ChainSpec` learns restarts | Under its lock, like epochs; a new spec | A new spec. Execution reads the domain without a lock, and no cache of verified headers outlives a branch |
| Transaction hashes | Cover the incarnation; keep the chain id | Keep it, so that ids, indexes and credits in flight stay valid. After a restart each signature costs one more hash of 65 bytes |
| Address records | Either domain | The chain id. Otherwise a restart would invalidate every announced address just when all nodes reconnect |
| Seed reveals | The chain id; the incarnation | The incarnation, because the replaced branch has published the other reveals. The author of a restart can then try nonces, so block H+1 sets the highest bias level, which decays in 90 blocks |
| Headers at or below H | Always need a link; never; a flag | The flag `follows_fork`. Links for all would make every saved receipt need a node after an ordinary restore. Without links, the other branch of a fork verifies |
| The header in a notice | Block H+1, stored for ever; any later header | The end of the restart's epoch, or else the head. Both are in memory, also on a node that started from a checkpoint |
| Keys in a notice's epoch proofs | Trust the commit, as for other proofs | Check their possession. Retired keys could otherwise add a key that cancels the current ones in an aggregate, and so pass the test for a third of the latest stake |
| Peers of another incarnation | A flag on connections of the mesh; a separate connection | A separate TCP connection after a refused protocol name. A flag would need a check in both transports and in the request path, and a missed machine would displace the connection of its joined successor |
| Expired trust | Compare the wall clock continuously; only at the start | At the start, and then the monotonic clock. A jump of all clocks would otherwise halt a running network |

## What remains of the old checks

The reset reports, `data/branch`, the comparisons of timestamps and the filter of epoch proofs are gone. One check of the
head remains, with 160 lines instead of 382, because three kinds of block keep valid commits: those that retired keys
forge, those of a fork, and those that a restore before version 5 replaced.

A hash link from each checkpoint to the head was considered instead. It needs the blocks on the path, so a node whose peers
have pruned them could never skip ahead. The check lets it, and the docs state that limit.

## Simulation

A fifth of the seeds restart the chain up to three times. The first 107 such seeds had one failure, in the simulator's own
assumptions: until block H+1 the chain state still names a certified snapshot whose slices the restart has discarded, so
it erased all replicas of a shard. The docs now say that a shard is unprotected after a restart.

On version 5, the 606 seeds with restarts among seeds 1,000 to 3,999 then passed. They had 1,062 restarts, 294 of them from a
backup older than an earlier restart, 27,510 delayed transactions and 49 refused old disks.

Five planted bugs are in `scripts/planted-bugs`. The first test of a fork passed without hash links, because honest
peers answered before the forger. It now withholds their blocks at first.
