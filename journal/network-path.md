# The cost and the delay of the network path

On the reference network at 50,000/s, a machine's 23 MB of witness parts took 500 ms while a third of its cores was idle. The network thread cost
21 ms per MB, against a roofline of 2.8 ms for AES, BLAKE3 and the kernel. The delay had a cause that could be removed. The cost mostly had not.

*Simulated* figures come from the tests in `network/src/quic/tests`. *Local* ones are from 16 or 24 real validators in a network namespace, whose packets cross
a TUN device with an MTU of 1500 and a forwarding process that adds the regions' delays. To compare two builds, each ran half of the validators, and then the
other half. Equal builds differed by under 1% that way.

## Acknowledgements clock the bursts

Each validator found 2.6 overflows of its host's queue a minute, and each minute undid one step. So all of them paced at the lowest limit, 4 times their average.
Relay duty is uneven, and the busiest validator of a machine sent slowly while the others had finished.

The host's queue is FIFO, so the acknowledgement of one record shows that all earlier bytes have left it, whoever they were for. A node now sends while
under 350 kB follow that record, and otherwise at its pacing rate. A silent or slow peer holds nothing back, because any later record confirms its bytes.

| Simulated: eight nodes share 100 MB/s, which needs 245 ms | Last part at a round trip of 2 and 8 ms | Drops with a queue of 500 packets |
|---|---|---|
| The rate alone | 508, 511 ms | 698 |
| A fixed window | 244, 324 ms | 5,037 |
| It halves at each overflow | 253, 363 ms | 1,267 |
| It halves only if it admitted the lost record | 258, 369 ms | 1,505 |
| It shrinks by the lost bytes that it admitted (kept) | 244, 324 ms | 1,612 |

The cost is the last column: the first bursts of a node overflow a short queue. On a quarter network at 50,000/s, a build with this and other changes had the last
witness after 289 instead of 364 ms at the median machine. The time from a proposal to finality stayed at 210 to 230 ms, so votes did not suffer from the fuller queue.

## Hosts that stall

A tunnel that waits for a core drops a run of packets at any rate. Each run marked a peer as congested and slowed its region, without end. The model below has
random lumps of 15 parts at 40 MB/s, a tunnel of 100 MB/s that stalls 8 times a second, and receivers that pause. Each cell has a part's p50 and p99 in ms.

| Simulated | Stalls of 8 ms | Stalls of 25 ms | Receivers pause for 20 instead of 6 ms |
|---|---|---|---|
| The rate alone | 39, 230 | 529, 17,233 | 54, 269 |
| With the window | 30, 150 | 131, 19,037 | 47, 218 |
| That, without slowdowns | 28, 138 | 70, 361 with 7.5% loss | 47, 213 |
| A fixed window and half the lowest rate, with slowdowns | 26, 143 | 62, 17,063 | 51, 297 |
| Two lower rates, and slowdowns only for losses that persist at the lowest (kept) | 29, 145 | 51, 557 with 0.7% loss | 50, 306 |
| The same with 500 kB | 24, 122 | 45, 432 | 46, 331 |

500 kB overflowed the queue when all eight nodes started at once. The lower rates cost time where acknowledgements are slow, as the last column shows. On the reference
network at 100,000/s, slowdowns fell from 0.36 to 0.16 per machine and second, in builds that also differed otherwise.

## Short messages

Credit batches, forwarded transfers and routed API requests waited for a relay's whole backlog. A connection's backlog of up to 16 KiB now goes first, with at most an
eighth of the bytes. Simulated beside 5.8 MB of parts and 20 ms of delay, such messages take at most 26 ms. Those beyond their share take 289 ms, and then delay the last part by 8 ms.

## Loss between regions

A part of 120 kB already takes only the path's delay on an idle connection. But a lost single packet takes about three round trips, because quinn's probe carries no stream data.
Such packets were repeated only above an estimated loss of 0.2%. A node sends a region too few packets to learn that within seconds, and the cap of 8% for each peer counts
one loss among three packets as a quarter of a loss. A path is now assumed to lose 0.3%. Simulated at 0.5% with 100 peers, 0 instead of 3 of the first 1,000 votes are late.

That costs about 620 more packets per machine and second, which is 2% at 100,000/s. On the reference network at 50,000/s with 0.5% loss, the p99 was still 3.3 s. Those machines
lost 9% of their time to the host, and had late chunks without loss too, so the effect of the loss itself is not isolated.

## The cost per megabyte

A busy loop with 799 connections needs 3.3 ms per MB at both ends, and 46 µs for a short message (`fanout measure`). A real validator needs 20 ms per MB, because it wakes 250 to
350 times a second with cold caches. Its profile is flat: wake-ups 22%, other kernel code 17%, the protocol 16%, quinn 12%, allocation 9%, copies 7%, the engine 6%, AES 5%, BLAKE3 under 1%.
A member hashes each part once, and nothing is decoded when all data parts arrive.

| Change, alone | Local result | Kept |
|---|---|---|
| Three copies fewer in the transport, one allocation for a sender's datagrams, and 20 more bytes in an IPv4 packet | 1.7% less time and 1.2% fewer packets per byte. A path of 1,420 bytes gets packets of 1,364 instead of 1,416 | Yes |
| An encoded part is allocated once, and repair symbols are not copied | About 1% of the profile; not measured afterwards | Yes |
| jemalloc; with huge pages; mimalloc | Process time +7%, +1% and +11%, and 14, 92 and 19 MB more | No |
| glibc with huge pages; without fast bins | No change | No |
| An idle pool wakes the thread that ran last | No less free memory in the arenas | No |
| Time slices of 0.7 ms for the network thread; of 6 ms for lower classes | It waits 20% and 8% less, with no better latency in six overloaded runs | No |
| Niceness +3 for the network thread; for it and validation; 0 for validation | A chunk's build and validation take 14.0 and 16.3, 13.9 and 12.3, and 14.7 and 10.0 ms, instead of 14.6 and 14.6. The p99 moves by 10 ms, within the noise of 12 runs each | No |

Rejected by calculation:

- **Large QUIC packets, cut into datagrams below quinn.** They would save about an eighth of the thread, or 3% of a machine, and multiply each loss.
- **No acknowledgement for short messages between regions.** About 2.5% of a machine, but a lost one would block its stream, and a dead peer would go unnoticed.
- **A pause before reading a part's packets.** On the reference network the thread already sleeps less than once per message.
- **Parts that borrow from the receive buffer, or decoding without concatenation.** Each copy is 0.2 to 0.5% of the profile.

What remains is the number of messages and bytes. One tunnel thread carries about 100 MB/s, so 43 MB take 430 ms however they are paced. In bursts the network threads
wait two to three times as long as they run, with 0.6 cores idle. `SCHED_IDLE` for background threads would make Linux wake them on those threads' cores. It is untried, because it starves beside other processes.

## Memory

799 connections take 45 to 56 KiB each, or up to 45 MB. After a backlog, resident memory never fell: with 350 MB in use, glibc held 260 MB of free space in its arenas. A trim
took 23 to 62 ms and released 170 MB, half of which a steady load touched again within 6 s. Trimming whenever memory was 160 MB above its baseline gave 520 instead of 633 MB,
but repeated itself and doubled the page faults. The limit is therefore 60% and at least 256 MB, which is 960 MB for a baseline of 600 MB. It lowers no peak.

## Messages and packets by type

A machine of the reference network sent 1,028 messages in 11,020 packets a second at 25,000/s. By calculation, 85% of the packets carried parts, bodies and proposals, and short messages caused about 60% of the wake-ups.

| Type | Messages a second | Changed by |
|---|---|---|
| Parts | 264 | [Two parts for a payload](distribution.md#two-parts-instead-of-four) |
| Pings and replies | 250 | Nothing. Simulated, half probe regions, a quarter committees and a fifth rotate |
| Votes | 113 | [A wider standby](consensus-traffic.md#standby-beside-slow-machines) |
| Forwarded transfers, and credit batches to their forwarders | 107 | Nothing |
| Multicasts | 85 | [A longer wait for batches](credit-overlay.md#fewer-multicasts-of-batches) |
| Endorsements, certificates and the rest | 209 | Nothing |

In profiles of a quarter network, the network thread took 458 ms a second at 25,000/s and 738 at 100,000/s, and the tunnel with its kernel threads about 335 and 540. A further full packet thus costs 22 µs at both ends together, and about 550 ms are
fixed. Of the network thread's 458 ms, the kernel had 139, quinn 47, BLS 32, the protocol 30, the engine 29, tokio 26, allocation 22 and AES 22. Only 3 inputs a validator and second were timers.

Not built, with calculated gains per machine and second:

- **Pings and votes as authenticated datagrams outside QUIC,** without acknowledgements: 70 ms, for a second framing with its own keys and replay window. quinn cannot delay only their acknowledgements, because that would inflate its round trips.
- **Acknowledgements of other traffic instead of region probes:** 35 ms. The probes also measure the queueing delay, on which every margin rests.
- **Rarer keepalives between reachable validators:** at most 40 ms. A container that accepts dials can still lose the mapping of its own.
- **A relay allowance with parts of 120 instead of 90 kB:** 30 ms at 100,000/s, but fewer segments would fit at half that rate.
