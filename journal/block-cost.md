# CPU cost of a block, and the time from finality to the answer

## Problem

One run of the reference network at 50,000 transfers/s over 200 million accounts gave these figures, per machine of eight validators and second.

| Work | On a core, ms | Waiting for one, ms | Mean wall time |
|---|---|---|---|
| Witnesses and blocks | 490 | 1,170 | 33 ms for a witness, 67 ms for a block |
| API | 113 | 1,117 | 20 ms for a status request, and 1.7% over 100 ms |
| Execution by replicas | 42 | 97 | 15 ms, after finality |
| Index of new chunks | 6 | 56 | |

The first guess was that block certificates dominate. They are 150 of 2,030 busy ms, and [no cheaper check](block-verifiers.md) keeps today's guarantees.
The answer's path was the larger loss: it ran at the lowest priority, at the busiest moment of a height.

## Roofline of the roles

`cargo bench -p basalt-runtime --bench roles`: 1,560 uniform transfers over 3.1 million accounts, with cold caches, on a shared Zen 5. Medians in ms, of two binaries side by side.

| Step | Before | After | Limit |
|---|---|---|---|
| Member: `validate_witness` | 10.7 | 10.6 | 6.9 for signatures and about 1 for BLAKE3. No other function has over 3.1% |
| Producer: `build_chunk` | 8.0 | 7.5 | About 2.5 go to cache misses on accounts and trie nodes |
| Replica: 63 batches | 0.6 | 0.6 | |
| Replica: records for the tables | 0.9 | 0.9 | |
| Replica: `execute_certified` | 5.8, after finality | 5.8, before it | |
| Replica: `commit` | 2.2 | 1.8 | |
| The same during a snapshot | 18.4 | 2.0 | |
| `freeze` | 2.2 | 0.07 | |

The batches and the tables' records are thus a sixth of a replica's 6 µs a transfer, and twelve replicas cost as much as ten members.

A profile of the simulator with 800 validators shows the protocol logic without BLS: about 9 ms a node and block. Of those, `apply_block` has 1.0, the endorsement
history 1.3 and committee draws 0.9, partly within that history. The rest is flat.

## Changes

| Change | Gain by itself | Cost |
|---|---|---|
| A replica executes a chunk when its body arrives, and reuses the result for a late form | Work after finality: 3.6 and 4.2 ms to 1.2 and 1.5, in two pairs of local networks | One wasted execution for a chunk that no block includes. Its input is uncertified, and fuzzed |
| API workers have niceness 6 instead of 12, and the index of new chunks 0. A recent status uses no blocking thread | See below | A flood of requests gets the share of two validation threads. Blocking threads stay at 12 |
| Writes to an account page that a snapshot shares go to a side table | See the roofline | A lookup in an empty map for each read |
| A start loads snapshot parts one at a time | Anonymous memory of an idle node with 3.1 million accounts: 627 to 530 MB. The freed leaf hashes had stayed between the pages | None |
| Chunks and certificates are built at niceness -10 | See below | It needs `RLIMIT_NICE`, which the service unit grants, and four more threads |
| Two middleware layers instead of eight | API time for a request: 302, 280, 304 µs to 258, 238, 253 | None |
| One API thread where nodes outnumber cores | A further 5 to 8%: 245, 218, 241 µs | A long request delays others |
| Seats are drawn through a table of 1,024 buckets, and the history uses no tree | Not measured alone; at most 1.5 ms a block | 2 kB for each table |

The first two were on a cluster only together, and with other changes. On a quarter network at 50,000/s a status request then took 9.5 ms, applying a chunk 5.3 ms, and
the API waited 487 ms for its 115. The full network's figures above are not from the same machines.

**Priorities.** A test program woke a thread for 0.2 or 2 ms of work on one core, beside two busy threads of niceness 6 and two intermittent ones of niceness 0. Mean ms to finish:

| Niceness | 0.2 ms | 2 ms | The same with a slice of 100 µs (`sched_setattr`) |
|---|---|---|---|
| 12 | 3.3 | 16.7 | 2.8 and 29.0 |
| 6 | 1.3 | 7.4 | 1.0 and 9.7 |
| 0 | 0.6 | 3.6 | 0.6 and 4.5 |

A short slice was expected to give low latency at a low share, and did not. Niceness 0 would let a flood compete with consensus.

At 100,000/s on the reference network, `build_chunk` ran for 135 ms among threads of its own priority. Raising the niceness of all other threads would instead have
weakened the node against other programs. In seven pairs of local networks with 12 validators on two cores, niceness -10 took aggregation from 1.6-2.1 to 1.2-1.5 ms, and the
build from 8.8-14.2 to 8.6-10.8 ms. The credit p99 showed no gain: it was over 50 ms worse in two pairs and 137 ms better in one, on a busy machine.
On an idle one, with 24 validators on four cores at 8,000/s, three alternating runs gave builds of 42.6, 29.3 and 31.0 ms before and 26.2, 27.0 and 28.4 after, and a p99 of 1,349, 1,299 and 1,307 ms
against 1,307, 1,360 and 1,325. These networks have little traffic on their network threads, so the case that it is meant for is not measured alone.

**Snapshots.** On machines that were writing one, the time from finality to the applied chunk had a p99 of 217 ms, against 66 on the others. Pages had 64 accounts, so each chunk
copied about 2,500 of them under the write lock, into new memory. A page is now one snapshot part. It is copied only once a quarter of it has changed while shared.

## Not adopted

| Idea | Result |
|---|---|
| Huge pages, through `glibc.malloc.hugetlb=1` | About 0.7 ms less for each of build, execution and commit, in one run scaled by its signature time. That is 0.6% of a validator, and needs unsafe calls or an environment variable |
| Loading all accounts before execution | Kept for `commit`; no gain in `execute_certified` |
| Not storing the leaf hashes | 100 MB less, for two more hashes of each touched leaf in the build (calculated). Not built |
| Caching inbox summaries | At most 0.3 ms a block |
| Fewer syncs | All disk threads together use about 35 ms a machine and second, and an endorsement waits 2 ms for its sync at the median |
