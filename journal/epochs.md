# Changes of the validator set

**Problem.** The genesis fixed all validators for good. A lost or stolen key counted as faulty stake for ever, and every change of
rules stopped all nodes.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a header commits to the next set | The last header's `chain_state_hash` is a hash of the state hash and the change, in its own domain | A header field: every decoder and test vector changes, for a value that almost every block leaves empty |
| What a proof carries | The edits. A verifier applies them | The whole set: about 160 kB for 800 validators in each proof, kept for ever |
| Who signs the acknowledgements in an epoch's first block | The new set, like every other signature of that block | The old set, as first designed: the proposer's pool and block verification would need a second key table for one block, and would accept revoked keys |
| Where a verifier keeps the sets | An append-only list in `ChainSpec`, extended only by verified proofs | A new `ChainSpec` per epoch: dozens of long-lived holders would each need an update path. The chain head does not rely on the list, because it applies blocks that may never be final |
| Snapshot cycles at a boundary | Running cycles are abandoned, and each shard starts a new one, staggered | Finishing them under the old set needs signatures of retired and revoked keys. The cost: changes that follow each other faster than a cycle delay all snapshots. The limit on retired stake bounds the harm |
| When a removed replica is repaired | From the inclusion of the change | From the activation: a shard with few replicas would run short while its learner syncs |
| The head query of a starting validator | It belongs to the latest known set, and restarts with a newer one | Counting stored replies again in the new set: a reply under a since revoked key would count |
| A rotated network key | Peers accept one key per id. The validator switches one block early, and tries its newer keys while its head stalls | Accepting both keys while the change is pending avoids a reconnection, but a validator that missed the whole change needs the trial anyway |
| Addresses | Signed records, pushed by their owner and pulled for unreachable validators | On the chain: a moved validator would need two-thirds of stake to reconnect |
| Readiness for a version | The approvals of the change, which an older release refuses to sign | A version field in every acknowledgement: it costs each block, and splits the aggregate by version |

## Hazards found while building

- A peer could halt every node with a conflicting commit of an old epoch, once that epoch's keys had leaked. Conflicts now count only in
  the current and the previous epoch.
- The backfill accepted any block with a valid commit. Blocks of ended epochs now need a successor that names them.
- A thief of a key could get its id banned, or leave a forged vote with peers for the owner to find. Both are forgotten at the rotation.
- A handshake that had passed its key check could wait out a revocation. Sessions now carry the time at which their handshake began.
- Comparing a returned vote with a fresh signature, instead of verifying it, would have been shorter. It is a timing oracle for
  signatures of the peer's choice, so it was not done.

## Measured

On one shared machine, 16 validators and 4 shards ran 1,000 transfers/s for 400 s with 1 s blocks. One change added three validators, and
three more replaced 12.5% of the stake each. The steps took 38, 49, 83 and 100 s; the last two mostly waited for snapshots. All 401,112
transfers were credited, with a p99 of 1,164 ms and 1,220 ms in the worst 10 s. No chunk was late or omitted, and the audit passed. The
slowest transfer took 4.1 s, in a run with one failover; `network.json` still listed the released validators.

## A removal without a successor

A removed validator of a two-shard network was still not released after 3,400 blocks. The release waited for its departure from the placement, which waits for a successor.
No validator may store every shard, so with two shards none has room. Each row is one run on real processes with 400 ms blocks, watched for 180 blocks after the activation.

| Validators, shards, regions | The shard's replicas | Before | After |
|---|---|---|---|
| 8, 2, 1 and 9, 2, 3 | 4 | Never released | Released, and all transfers are credited |
| 6, 2, 2 and 7, 2, 1 | 3 | Not run | The same |
| 8, 3, 2 | 4 | Released after a succession | The same |
| 5, 2, 1 | 2 | Never released, and **the shard stopped** 61 blocks after the activation | Refused |

The last row is a second fault. A chunk needs the acknowledgements of two replicas, a retired one has none, and the limits of a step required only one.

| Option | Verdict |
|---|---|
| Refuse every removal without a successor | Rejected: a network of two shards could never shrink, or drop a lost validator |
| Let a successor store every shard, or a shard shrink | Rejected: either changes the state after blocks that are final |
| Wait only while a learner syncs | Rejected: a later learner would revoke a release, and admit keys that may have leaked |
| **Release by certified snapshots and pending credits alone** | Chosen. A retired replica neither produces nor confirms chunks, and a newer snapshot makes its state redundant. A shard without any certified snapshot now delays the release too |

The retired id stays in the placement like a stopped replica, so `BasaltRepairStuck` fires, and the next validator with stake succeeds it. `change status` prints both waits.

The API refuses a removal after which a shard has too few online replicas to confirm chunks, counting the learners of a trial assignment. Blocks do not check that, because final ones
may have such a change. The trial ignores which learner is ready first, so it can be wrong if two shards each need several successors and compete for them.

## Not built

The transport keeps a peer's region until a restart, because its pacing groups are indexed by region.
