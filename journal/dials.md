# Dials to dead peers, and changes of the interface

During the cut of a region, each validator of the reference network dialed 90 times a second, each time with a name
lookup, a key and a connection's state. Without those dials the network finalized 16,900 instead of 13,200 transfers a
second. Dials also shared the endpoint's socket, and a packet that waits for ARP holds its socket's send buffer for 3 s:
240 dead hosts of the local subnet blocked all traffic.

## The first packet

| Option | Verdict |
|---|---|
| A QUIC Initial packet, as before | Costs a key exchange and a connection for each attempt |
| A message of our own | Needs a second protocol on the port, and older releases would look dead instead of incompatible |
| A packet with a reserved version, from one shared socket | Dead hosts still delay the probes of live ones |
| The same from a new connected socket (built) | Any QUIC server answers without state, and ICMP errors name the cause |

It adds one round trip and two packets to each connection. One MTU probe per side instead of two saves four.

## The rate

A longer backoff alone would delay the end of a partition by as much. Peers of one region fail and return together, so
they share 5 dials a second, and each answer admits 8 more. By calculation, 200 peers are found in three round trips
after the first answer, and a validator outside the lost region dials 5 times a second instead of 90. In the namespace
test, 40 peers were connected 0.7 s after their link came up.

Handshakes are limited by rate. A limit on their number would adapt to load, but peers that stall would hold its slots.

## A lowered MTU

`quinn-udp` hides `EMSGSIZE`, and the kernel refuses a whole segmented write. The engine now sees the refusal and resets
the MTU of every connection that could send such a packet. Otherwise each of 800 connections loses its next large message.

Twelve validators in one namespace carried 1,500 transfers a second while the MTU fell from 1500, one run each. At 1380,
release 0.2.0 finalized no block in the next 15 s, and the new code included every chunk. At 1200 it changed to TCP, kept
its block interval and omitted 2% of the run's chunks.

A detector of our own for paths that drop large packets was built and removed. It reset the path when several packets
were lost and no later large one had arrived. A saturated link looks the same, and its simulated loss rose from 5% to
between 24 and 45%. quinn's detector needs 810 ms at a round trip of 160 ms, which suffices.

## The return of a region

When 200 of 800 validators returned, chunks took 1.5 to 2 s instead of 0.6 s for four heights, and the planners cut their budgets to a quarter. With
96 of 384 the return cost one block. Each remaining machine has 1,600 handshakes to make, at the network thread's priority and within about 1.5 s.
That this is the cause is an inference from those counts. A node that has run for 30 s now starts 40 handshakes a second instead of 200.

## Suspended connections

At that rate the returning region needs about 8 s for its 600 peers. A silent peer's connection is now kept for 5 minutes, while the peer counts as disconnected. It sends no pings
of its own: the probes of the dials find the returning path, and one acknowledged ping then resumes both ends. If none is acknowledged within 1 s, the dial continues as before.

- A connection with over 32 KiB in flight is closed. Those bytes would be stale, and cost about as much as a handshake.
- The first acknowledgement reports the whole outage as loss, which would stop the region's repair packets. It is ignored.
- After a cut in one direction, that acknowledgement names an old packet, and the round trip became 2.3 s. The estimate is then reset.

16 real validators in four regions carried 1,000 transfers/s through a cut of 20 s. Of 96 connection ends, 90 resumed, and 93 were connected after 0.5 s. After a cut in one direction,
52 resumed, and 93 were connected after 0.9 s. Connections are busier there than among 800 validators, where the return has not been measured.

## The return after a power loss

On the reference network, ten machines were ready 31 s after their start, but needed 80 s or more for all connections. Meanwhile the credit p99 was 10 s for 25 s. No log of that run remains,
so both causes below were reproduced on one machine, and **neither fix has run on the reference network.**

**The event loop starved the dials.** The limits on handshakes were the first suspect, but they permit 800 connections in 4 s. The event loop shares its thread with the transport, and `yield_now` returns after three other tasks.
That suits one driver. A starting node has 800 dialing tasks, so the driver waited for hundreds of turns of a busy loop, and then read one batch of packets. Probes and handshakes timed out, which queued the tasks again.
While 32 or more validators are disconnected, the loop now lets every queued task run after each 500 µs. A connected node is unchanged.

One restarted QUIC mesh had 799 peers in a second process, on loopback at an MTU of 1500. A task that spins and then yields stood in for the event loop. Each cell has the seconds until 97% of the peers were connected, in three pairs of simultaneous runs on a busy machine:

| A turn of the loop | `yield_now` | Every queued task |
|---|---|---|
| 1 ms | 8.8, 12.9, 14.1 | 3.3, 2.4, 2.5 |
| 5 ms | Not one connection in 26 s, in each run | 5.2, 3.3, 2.9 |

The last 1 to 4% took 10 s longer in both versions, probably because the test's peers all counted as primary dialers. With 20% of packets lost and no busy task, 97% took 24 s on a starved machine (one run).
With about a tenth of a core for each process, the new version also stopped at half of the peers:
handshakes start at a fixed rate, so a queue of over 4 s makes all of them time out. A limit on concurrent handshakes, whose slots expire, would address that, and was not built.

**Validators had duties before they had connections.** A validator votes once it reaches a quorum, and its acknowledgements then made it a producer, relay and aggregator, with up to a third of its peers missing.
For 120 s after it has caught up, it now reports itself as stalling, and declines to propose, while over 3% of stake has acknowledged the head but is disconnected. That needs no change of a message or a block.

The simulator had no connections, so it never showed this. With `--load power-loss --rate 40000 --cloud --hosts 20 --seconds 10 --after-seconds 40 --reconnection-seconds 40 --seed 1`, one run each:

| The 40 s after the return | Credit p99 | Worst second's p99 | Seconds above 2.2 s | Longest |
|---|---|---|---|---|
| Before | 2.36 s | 3.5 s | 10 | 4.64 s |
| With the rule | 2.06 s | 2.9 s | 4 | 3.65 s |

So the model explains only a part of the real 10 s. It has no handshake costs, and its network had more spare capacity. The four seconds that remain are those in which the validators start to vote. They then accept transfers
that they cannot yet forward to every producer, which is the likely cause. Refusing those was not tried, because peers that refuse connections could then make all replicas of a shard refuse.

Validators that refuse connections can extend the decline to its 120 s. Skipped proposals stop once seed reveals are scarce, and proposers ignore the reports if no timely quorum would remain.
