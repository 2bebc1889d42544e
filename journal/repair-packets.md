# Repair packets between regions

At 0.5% loss, a fifth of all 42-packet witness parts lose a packet, and a region then waits at least a round trip for
its only copy. `congestion.md` describes the half network and the simulated links.

## Options

| Design | Verdict, by calculation |
|---|---|
| Data and repair as QUIC datagrams | Needs a second retransmission protocol for what repair cannot restore |
| One XOR packet per 16 | 3.6% of witness copies would still wait, which is several in every block |
| Reed-Solomon over a stream, ignoring packet boundaries | A lost packet damages two symbols, which doubles the overhead |
| The same with one symbol per packet (built) | The stream stays ordered and reliable, and QUIC still sees every loss |

Driving `quinn-proto` directly makes the last one possible: the engine writes one symbol and then takes its packet.
A message of one packet is repeated instead, because the decoder has a high fixed cost.

The count follows the region's loss rate over its last 1,000 packets, without overflows. A node sends only about 25
packets a second to another region, so it learns slowly, and a path without known losses gets 2 per part. The first
version repaired at any loss rate. In an overloaded cold start it repeated 13,800 of a node's 32,000 messages into the
congestion, so repair now stops above 4%.

## Results

| Simulated, 160 ms, 1% loss | Late without repair | Late with repair | Wire bytes without, with |
|---|---|---|---|
| 58 kB | 120 of 300 | 0 | 61,278, 68,286 |
| 8 kB | 47 of 600 | 0 | 8,480, 11,303 |
| 300 B | 55 of 2,000 | 0 | 389, 774 |

| Half network, 0.5% loss, one run each | Certificate p50 / p99, ms | Last certificate p50, ms | Debit p99, s | Bytes between regions per transfer | CPU, ms/s |
|---|---|---|---|---|---|
| No repair packets | 270 / 375 | 356 | 1.71 | 3,387 | 111 |
| Repair packets | 250 / 320 | 294 | 1.66 | 4,039 | 114 |
| The same with `threads.io_count = 1` | 245 / 300 | 281 | 1.64 | 3,996 | 111 |

These runs began with 1 repair packet per part instead of 2.

## Single packets are repeated only after a loss

On the reference network at 25,000/s, a machine sent 581 repair packets a second and lost 0.8 packets. By calculation, 430 of them repeated a vote, a ping or another message of one packet. Each takes
its own system call, because it is longer than its original, and can wake its receiver again.

A node now repeats them only for 15 s after its start and after a loss on the path to any region, or while the region's measured rate exceeds 0.2%. Pooling the regions finds a rate of 0.5% within about a second.
Losses that the host's own queue explains do not count. Simulated with 50 votes a second to 100 peers, phases of 20 s had 0 repeats on a clean path, 836 and then 1,000 at 0.5%, and 1,000, 150 and 0 afterwards.

The cost is the first lost message of each node, which arrives after three round trips: 1 of 1,000 at the onset, and none later. Records of several packets keep their repair packets on every path.
Dropping those below eight packets too would save about 100 more, but then a node that sends only such records finds a lowered MTU at the cost of a round trip.

On the reference network at 50,000/s, a machine then sent 184 instead of 689 repair packets a second. The runs had other machines and other changes, so the CPU time is not isolated.
