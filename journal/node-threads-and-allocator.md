# Threads and allocator of a node

Eight validators share four cores and each may use 500 MB. All figures come from `basalt localnet`
under the skewed workload, on a 32-core virtual machine whose load average was 12-43.

## Allocator and network threads

16 validators, 4 shards of 625,000 accounts, 4,000 transfers/s for 20 s. The four variants ran at the
same time, three times. Figures are per validator.

| Allocator | Network threads | User ms/s | System ms/s | Peak resident MB |
|---|---|---|---|---|
| glibc | 2 | 76, 77, 77 | 18, 27, 31 | 188-192 |
| mimalloc | 2 | 78, 78, 81 | 30, 32, 53 | 273-279 |
| jemalloc | 2 | 81, 82, 86 | 21, 32, 45 | 203-209 |
| glibc | 1 | 74, 74, 75 | 15, 20, 27 | 187-190 |

The expectation was that mimalloc would win. It cut page faults from 800 to 50 a second and still
used more CPU time and memory. The system allocator stays. All three had default settings, and 20 s
says nothing about fragmentation over hours.

The largest symbol in the profile of two network threads was a kernel spinlock release, probably
from wake-ups. One thread saves about 7% of the node's CPU time, so test networks use one unless a
node has two cores. A node on its own machine keeps two.

## Priorities

A thread cannot lower its niceness again, so one pool cannot run urgent jobs and validation at
different priorities. Each lane therefore has its own threads, at niceness +0, +6 or +12. An urgent
job then also preempts a running validation, which a priority queue cannot do.

16 validators pinned to four cores, 4,000 transfers/s for 10 s, three runs. Starting the nodes at
niceness 19 makes all threads equal.

| | Mean ms to `witness_received` | Mean ms to `finalized` | Credit p99 ms |
|---|---|---|---|
| With priorities | 21, 22, 22 | 166, 206, 209 | 2264, 2269, 2284 |
| All equal | 23, 29, 37 | 166, 175, 226 | 2280, 2282, 2352 |

Parts arrive sooner, but finality is unchanged within the noise. The case that priorities exist for,
heavy API traffic during validation, was not measured.

## Profile

64 validators, 16 shards, 10 million accounts, 10,000 transfers/s for 15 s, one run: 171 ms of CPU
time a second and at most 182 MB per validator, credit p99 2,492 ms, every chunk included. Validation
took 52% of the CPU time, the network thread with the event loop 25%, urgent jobs 9% and admission 6%.
On the network thread, the largest user-space items were BLAKE3 (1.7% of the node) and AES-GCM (1.2%).

## Second profile

On a machine of the reference network at 50,000 transfers/s, the busy time was 28% network thread, 25% block
verification, 22% tunnels and 11% witness validation. That led to the IFMA code for [pairings](pairings-with-ifma.md)
and [Ed25519](ed25519-with-ifma.md). These suspects were too small to change:

| Suspect | Finding |
|---|---|
| Polling every component after each input | `Node::handle` and each `poll` had at most 0.3% of a local profile |
| Scrubbing and pruning | 1% of the busy time |
| Snapshots at one height | Shards are already staggered |
| Witness bytes | Almost all are signatures, keys and sibling hashes, which a member without state needs |

`malloc` and `free` took about 6% of a local profile. mimalloc, glibc without fast bins and a single API thread ran
beside the defaults three times, with 8 validators at 4,000/s. Thousands of samples were 7.5, 4.6, 7.5; 6.7, 4.6, 6.1;
and 4.3, 4.6, 5.3, against 7.5, 5.5, 6.2. The defaults' own spread is as large as most differences, so none was adopted.
The single API thread deserves a run on a quiet machine.

An index segment is now sealed after its last chunk, not before the next one, whose statuses waited for the sort.
That was found by reading, and its gain was not measured.
