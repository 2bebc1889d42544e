# Congestion control for sparse bursts

`quic.md` exempted the first 256 kB of each burst from congestion control and left the rest to CUBIC. That had two
faults. Nothing slowed down when a shared link overflowed. And the losses of bursts shrank a window that bursts never
regrew, so after a minute at 1% loss, 1 MiB took 20 to 47 s.

"Half network" is 400 validators and 32 shards on 25 machines of 8 cores at 12,500/s, in four regions with an MTU of
1500, 0.5% loss and 10 ms of jitter between regions. Each machine's tunnel carries twice the traffic of the reference
network's. Each row is one run of 12 to 15 s, soon after a start of all nodes and without an audit. The machines differ
in speed by up to a factor of 2. "Simulated" figures come from the tests in `network/src/quic/tests`.

## Telling congestion from other loss

- Delay was rejected as a signal: a process that waits for a core acknowledges as late as a full queue would.
- A threshold on a region's loss rate was rejected: a few peers with 10% loss, or faulty ones, would throttle all.
- A record leaves at line rate, so a full queue drops a run of its packets. An acknowledgement that reveals more than
  3 + n/5 losses among n packets therefore counts as an overflow, as does an ECN mark. A router that drops early and
  without ECN is seen only by the per-connection window.
- A host that caused a slowdown counts again only after a third of its region's hosts have. Faulty peers on more hosts
  than that could hold a region's rate at its minimum, which the next section corrects.

## Reports of faulty peers

Six of 15 receivers that discarded 30% of their packets delayed the parts of the others from 68 ms to over 4 s.

| Option | Verdict |
|---|---|
| Count stake instead of hosts | A third of one region is 8% of all stake, and could still throttle the rest of it |
| A vote among recent recipients | Faulty peers can request traffic until they are the whole sample |
| Slow only the peers that reported an overflow themselves (built) | Holds for any coalition. The last receiver's parts take at most 80 ms with 14 faulty ones |

At first, the overflow with which a peer joined the slowed group also lowered the group's rate. That counted losses of
traffic that the group had not sent, and only 0.51 of a saturated link carried payload. Without it, five variants of each
saturated link below gave 1.1 to 1.7% loss with a share of 0.69 to 0.78, and 3.1 to 5.5% with 0.69 to 0.72.

The cost is that each peer must lose one burst before it is slowed. A node that sends a region under one part a second
thus rarely slows down, but its average is then below the minimum rate anyway.

Retransmissions are not paced, so a peer that acknowledged only pings had its data resent without end. A connection now
fails after 16 losses per packet. A limit of 8 disconnected an honest peer of the second saturated link.

The loss rate for repair packets was an average over packets, so one peer that downloaded a snapshot decided it. It is
now an average over peers, weighted by stake, with each peer's rate capped at 8%.

## The rate without loss

The first version trusted feedback alone: 64 MB/s per region, halved on an overflow. That was a wrong guess. A node sends
one burst a second, so it regained the full rate after a few bursts and overflowed its machine's interface again.

| Half network, every witness copy sent by one relay | Lost packets | Chunks | Credit p99, s |
|---|---|---|---|
| Before: pacing at 16 times the average, no feedback | 1.8% | 98.7% | 3.57 |
| 64 MB/s per region | 6.2% | 91.3% | over 1% unfinished |
| 6 MB/s per region | 0.5% | not recorded | not recorded |
| 12 times the average and at least 20 MB/s per node, 0.7 per overflow (kept) | 2.3% | 99.7% | 2.94 |

All but the first row have repair packets. About 0.4% of the loss is random.

| Half network, relays in every region | Lost packets | Certificate p50 / p99, ms | Debit p99, s |
|---|---|---|---|
| 12 times the average, at least 20 MB/s (kept) | 0.63% | 250 / 320 | 1.66 |
| 8 times the average, at least 12 MB/s | 0.16% | 270 / 335 | 1.68 |
| The first, with 250 Mbit/s between regions and no random loss | 0.41% | 250 / 300 | 1.63 |

All three included every chunk. A loss at the sender's interface now mostly concerns a local copy, which is resent
within about 40 ms, so the faster rate wins.

## Saturated links

Simulated senders offer 1.2 times a shared link's capacity for 20 s. The figures cover the last 12 s: the loss, and the
share of the capacity that carried payload. Headers and repair packets limit that share to between 0.8 and 0.95.

| Slowdown | 8 senders, 200 Mbit/s, 2 ms | 20 senders, 50 Mbit/s, 110 ms |
|---|---|---|
| 0.5, from 64 MB/s. The second queue held 50 ms, later 150 ms | 1.9%, 0.63 | 17%, 0.73 |
| 0.7 | 1.1%, 0.90 | 9.7%, 0.86; settles in 9 s |
| Records of 25 ms, and 0.49 from the second slowdown in a series | 1.3%, 0.75 | 6.7%, 0.70; 6 s |
| The same from the third (kept; 12 runs) | 0.7 to 1.4%, 0.69 to 0.87 | 2 to 8%, 0.66 to 0.81; 7 s |

The aim was under 5% in both, and the second case misses it. A sender there has about 50 packets in flight, and each
probe for more costs several records. Its first seconds lose most packets, because retransmissions are charged to the
pacer but do not wait for it. Limits of 200 Mbit/s per machine were not measured on real machines.

## Bulk transfers

Each connection's window starts at 128 KiB, stays above 64 KiB, ignores loss below 3%, and returns to slow start once
it goes unused. Simulated at 160 ms and 1% loss, after 60 witness parts, 1 MiB takes 0.76 s and 40 MiB take 4.2 s.

Snapshot parts time out after 1.5 s, which looked like a second fault. Three changes all lost. A timeout only asks a
further replica, and the late answer still counts, so the short timeout spreads a download over more sources. In the
protocol's simulator, with slow uplinks at every source and a snapshot of 20 parts:

| Seconds to download | 50 kB/s | 60 kB/s | 100 kB/s |
|---|---|---|---|
| A fixed timeout (kept) | 35 | 30 | 17 |
| It grows to 4.5 s with the number of timeouts | over 90 | 40 | 19 |
| It grows once every source has timed out | over 90 | | 22 |
| A late part is requested again last | | over 90 | |

## Paced retransmissions

Gentler pacing (6 times the average, at least 12 MB/s, bursts of 60 kB) helped on the reference network but failed both saturated links.
A trace of each second showed why. quinn resent a dropped record at once, into the same full queue, so the first second sent four times the link's capacity.
Those losses caused a series of slowdowns, which ended at a third of the capacity and took ten seconds to undo. The defaults had the same fault, and passed by chance.

Each cell has the loss in percent and the payload share, with the link at 100, 90 and 80% of its size above.

| Variant | 8 senders | 20 senders |
|---|---|---|
| Defaults | 1.2, 0.82; 2.1, 0.78; 1.5, 0.86 | 3.4, 0.76; 8.7, 0.65; 5.9, 0.62 |
| Gentle | 1.4, 0.68; 1.5, 0.63; 1.2, 0.69 | 15.6, 0.62; 14.8, 0.55; 6.9, 0.57 |
| Gentle; no slowdown below 0.85 of the delivery rate | 0.8, 0.86; 1.0, 0.94; 0.9, 0.92 | 11.7, 0.68; 13.6, 0.59; 9.3, 0.63 |
| Defaults; retransmissions after an overflow wait for the pacer (kept) | 1.0, 0.89; 0.9, 0.89; 1.2, 0.88 | 5.2, 0.78; 3.3, 0.85; 4.9, 0.74 |
| Gentle; the same | 1.0, 0.90; 1.1, 0.89; 1.0, 0.86 | 3.8, 0.83; 5.1, 0.84; 4.4, 0.81 |
| That, and the floor at the delivery rate | 0.9, 0.91; 1.1, 0.85; 0.5, 0.91 | 5.2, 0.84; 4.6, 0.84; 5.2, 0.81 |

The floor adds nothing to the last variant and was dropped. quinn has no way to hold back only retransmissions, so the engine takes no packet at all from such a
connection. Its next record, timer or received data ends the wait, which keeps acknowledgements and votes on time. A bulk transfer of 40 MiB at 1% loss now takes 4.6 s.

## Overflows of the host's own queue

Gentle pacing as a constant also fails four tests of latency on clean paths, and only slow machines need it. A peer's report cannot select it, because that would let
one peer slow all traffic. A full TUN queue returns no error to the sender, and it frees the send buffer at once. So after a reported loss the node reads the kernel's drop counters, at
most twice a second, and takes one step to gentler limits if they have grown. Drops on an unrelated interface can cause the same, which costs at most the lowest limits.

| Measurement | Before | After |
|---|---|---|
| Simulated: four nodes share 60 MB/s and a queue of 500 packets for 12 s. Drops without and with the counters | 4,986 | 692 |
| 16 validators on four hosts with 400 Mbit/s and queues of 750 kB, at 4,000/s. Lost packets per validator and second in three alternated runs, with paced retransmissions and other changes in between | 34, 30, 22 | 2.3, 1.7, 1.8 |
| The same runs: MB of payload per validator and second | 1.87, 1.81, 1.68 | 2.05, 1.95, 1.94 |

The extra bytes are probably parts that arrive after the repair delay and are requested again. With that link a validator made 6.3 and 5.5 such requests a second, and without it 0.2 and 1.6.
The credit p99 was 1.69, 1.58 and 1.84 s before, and 1.61, 1.57 and 1.55 s after.

The reference network's slow machines also dropped packets in receive buffers. A request of 4 MiB gives 8 MiB of kernel accounting, by calculation about 3,600 packets, and a
validator with a large stake receives most shards' witnesses at once. The request is now 16 MiB, and a process with `CAP_NET_ADMIN` gets it whatever `net.core.rmem_max` is.
Others get twice `rmem_max`: 425,984 bytes with the older default. That this incast caused the drops is an inference.

## A second review of peers' inputs

| Input | Finding | Change |
|---|---|---|
| False losses | With under a third of its region's stake, a peer causes one slowdown only. It then made the node send each part 9.5 times, indefinitely | A budget for each peer, which only delivered bytes refill. As the only limit, with 900 KiB, it disconnected an honest peer of a saturated link, so it starts at 4 MiB and the connection's limit stays |
| Repair packets | Two packets of 512 bytes start a decoding of about 250 µs, so 4 MB/s could occupy the network thread (calculated) | Four decodings a second for each connection. A limit for the node would let one peer disable the repairs of all |
| Incomplete messages | One byte at the end of a stream's window allocates 2 MiB. 16 peers could fill the budget at one instant, when their age was zero, and honest senders were evicted | Each age counts 1 s more |
| Acknowledgements, ECN marks, flow control, requests, answers to dials, ICMP | Affect only that peer, or stay within a stated limit | None |

Floods of valid packets or handshakes got [a limit for each peer](bug-unlimited-peer-handshakes.md) later.

The node's rate is now only a floor: see [the network path](network-path.md).
