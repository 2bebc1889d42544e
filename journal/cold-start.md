# Starting 800 validators at once

With an MTU of 1500, the reference network took 30 s to its first block and 60 s to connect.

The runs here used 25 machines of 8 cores in four regions, with 0.5% loss between regions. With 800 validators, each
machine has four times the connections of a reference machine on one tunnel, and half the cores per validator. With 400
it has as many connections. Each figure is from one run.

The key exchange was a wrong guess. It is X25519 in one packet, and a handshake costs 0.5 to 0.8 ms of CPU, or about 1 s
for a reference machine. The limit is packets: a tunnel carried about 27,000 small ones a second and dropped a fifth.

| 800 validators, after 22 s | Messages per node | Packets per node | Peers | Machines ready |
|---|---|---|---|---|
| Cheaper dials alone (one node's counts) | 32,400 | 75,600 | 664 | Not that node's |
| With sampled repetitions (mean of 100 nodes) | 8,200 | 27,900 | 798.9 | 23 of 25, the median after 13.3 s |

Most messages were the protocol's. Until it voted, a node repeated a head query and a safety check to all validators up
to twice a second, and each query had a reply. Now the first copy waits 15 s for its connection, and repetitions go to 32
random validators. The check also goes to the peer that every process of the validator checks, so duplicates still meet.

With 400 validators nothing collapses, and the samples cost time: the median machine was ready after 3.2 s instead of
3.6 s, but the last after 8.8 s instead of 5.9 s. The likely cause is a node that must learn from a quorum that it now
votes. The sample of queries therefore grows with the number of validators known to vote. That step and the reference
network itself were not measured here.

## Dials

- A dial to a dead peer cost up to six packets. It now costs one, because the first retransmission is due after the
  dial's timeout and an unanswered dial is dropped silently.
- First dials are spread over 1.2 s, those as the primary dialer first, so that few pairs dial each other at once.
- A handshake that has been answered gets 10 s instead of 5 s.

These were not measured apart. With 800 validators a node still dialed 1,670 times, so many first packets were lost.
