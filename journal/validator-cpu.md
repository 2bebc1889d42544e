# The CPU time of a validator

## Problem

On the reference network the slowest tenth of the machines sets the capacity, so CPU time counts although the median machine is a third idle. These are ms per machine and second, of 4,000, from whole-machine
profiles of d0606d97. A range covers two typical machines. That set had **no AVX-512 IFMA**, unlike the local machine and the next set.

| Work | 25,000/s | 100,000/s offered, 77,000/s final | Limit at that rate |
|---|---|---|---|
| Network threads, with the event loop | 392 to 401 | 697 to 792 | About 100 for the kernel, AES and BLAKE3 |
| The tunnel and its kernel threads | 367 to 385 | 551 to 634 | Not Basalt's |
| Ed25519 in witnesses and segments | 151 to 162 | 296 to 309 | |
| Ed25519 at admission and for hints | About 10 | 82 to 124 | |
| BLS of blocks | 104 to 160 | 80 to 123 | [Only fewer verifiers](block-verifiers.md) |
| The rest of validation | 100 to 122 | 251 to 278 | |
| API | 78 to 92 | 109 to 112 | |
| Zeroing new pages, within the rows above and the disk threads | 28 to 38 | 102 to 114 | |

Of the network threads' 792 ms, the kernel had 229, quinn 108, `malloc` 57, AES 57, the engine 54, the mempool with its trees 51, copies 35, BLS 29, BLAKE3 26, the protocol 23 and tokio 19. No function had over 5%.

*Local* figures below are from 16 real validators with 4 shards at 6,400/s, on four shared Zen 5 cores. Their packets cross a TUN device with an MTU of 1500 and 90 ms between two regions.
Each variant ran on half of the validators for 20 s, and then on the other half. Unaffected threads differed by up to 3%.

## Changes

| Change, alone | Gain | Cost |
|---|---|---|
| [A profile-guided build](profile-guided-build.md) | Local: 12% of the process, and 14 to 17% of its network thread | A second way to build |
| The sum of a batch copies each bucket's first term, skips empty buckets, and gives the randomizers' 65 bits their own window width | The sum takes 0.78, 0.83, 0.84 and 0.86 of its time for 20, 130, 390 and 1,500 signatures. That is about 45 ms of a machine (calculated) | 40 more lines of our own point arithmetic. The addition formulas are unchanged |
| A table of 65,536 square roots | A hint for a verified signature takes 1.2 instead of 8.6 µs. A producer computed each twice, once of them between the close of its chunk and its first part: 12 ms for 1,560 transfers | 2 MiB without IFMA. Batches below 20 signatures do not fill it |
| One signature is verified without the batch equation | 43 instead of 53 µs, on the event loop | None |
| With IFMA, batches of 65 to 255 signatures are divided | 128 signatures take 5.5 instead of 14.6 µs each with a threshold of 1 MiB, and 4.6 instead of 5.3 with one of 16. commonware builds 11 kB of tables for each | None |
| Buffers below 4 MiB stay in the process, as in 0.5.0, instead of below 1 MiB | Local, with witnesses of up to 1.1 MB: 524 instead of 876 page faults a second, and 0.8% of the process, within the noise. On the reference network, zeroing pages for validation took 42 to 46 ms | 3 MB. The floods of the largest payments peak at 352 to 357 MB instead of 305 to 344, under a cap of about 480. With 8 and 16 MiB, one run each peaked at 409 and 430 |
| An observer has an arena for each API thread, instead of four in all | 15,000 clients of one gateway on 32 idle cores, three alternating runs: 207 to 208 instead of 371 to 381 µs of its time for a transfer, and a credit p99 of 1,288 to 1,315 instead of 1,537 to 1,627 ms | The gateway grows by 653 to 666 instead of 446 MiB. Validators keep four arenas |

**Together,** without the profile-guided build, on 32 cores without IFMA: `scripts/benchmark --accounts 1000000 --set network.transport=quic --rate 40000 --seconds 25` took 592, 601 and 573 s of user time instead of 673, 663 and 619,
and 90, 93 and 77 s of system time instead of 160, 102 and 85. The host was contended, and two runs of d0606d97 and one of the changes fell behind, which costs time of its own. The pair in which both kept up differs by 8%.

An entry of the table of roots is checked like a hint from a witness, so a client that grinds colliding keys only restores the earlier cost. The alternative was a hint in each `VerifiedTransaction`. It would never miss, but
costs 64 bytes of each pool's budget for every signature, and a path from the verifier through the mempool.

## What failed

| Idea | Local result |
|---|---|
| The network thread wakes at most every 4 ms. A load of 9,000/s had cost it no more than 6,400/s, so wake-ups seemed to be everything | 187 instead of 211 sleeps a second, and 0.7% less time |
| Huge pages for the heap and for a private copy of the code | The network thread needed **8% more.** The likely reason is that the copies no longer share cache lines, which pointed to the size of the executed code, and so to the profile-guided build |
| mimalloc 3.4; a thread cache of 128 entries; no fast bins | +4%, -3% and -4% of the process, while the threads that only verify signatures moved by +1%, -5% and -3%. The larger cache needs 15 MB more |
| An arena for each thread, so that a preempted one cannot block the event loop | The event loop waits for a lock 0.8 instead of 3.4 times a second, and 0.2 instead of 1.1 ms. That does not pay for 40 MB, nor for the [floods](bug-copies-of-large-batches.md) |

Rejected by calculation, with the gain per machine and second at 100,000/s:

- **Fewer packets.** A validator sends 3,106 a second. Its bytes need 2,790, the ends of its 131 messages about 110, and repair and retransmission 85. That leaves 120 for all acknowledgements and keepalives.
- **Fewer system calls.** The network thread makes about 160 calls of `epoll_wait` that do not wait and 35 writes that wake itself, or about 4 ms together.
- **Affine buckets with one shared inversion,** 45 ms, and assembly for the field, 80 ms. The first needs formulas with exceptional cases that a signer can choose, and the second our own unsafe arithmetic.
- **QUIC packets of 11 kB, cut into datagrams below quinn,** 100 ms. They need a second search for the MTU, and the reassembly of unauthenticated fragments.
- **`SCHED_IDLE` for validation.** Network threads wait for a core twice as long as they run, but only because eight validators share it.
- **Dropping written chunks from the page cache,** 15 to 40 ms. The cost is the first touch of a new virtual machine's memory, and ends once its cache is full.

## What stands in the way

The tunnel and the network threads take half of a busy machine, at 26,000 packets a second each way, of which nine tenths are full. Only fewer witness bytes or fewer members reduce that.
A third of all messages are pings and their replies, each with its own cold wake-up; their rates belong to the detection of faults, and were left alone.
