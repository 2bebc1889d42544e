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
