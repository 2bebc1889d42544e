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
