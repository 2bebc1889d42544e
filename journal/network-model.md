# A simulator that runs out of CPU time

With an MTU of 1500, the reference network collapsed under faults that every simulator test passed. The simulator had
only uplinks, free packets and two pool threads per validator in strict priority order.

## The model

A message passes the sender's network thread and pacer, its host's uplink, the link between two regions, the recipient's downlink
and its network thread. Eight validators share a host. Their threads have production's counts, and share the cores by the
kernel's weights for niceness 0, 6 and 12.

| Value | Source |
|---|---|
| 11 ns per byte and 100 µs per message, at each end, on the fastest host | `link-roofline.md`, doubled for QUIC; a message includes its acknowledgement |
| Hosts up to 1.6 times slower | The ranges in that file |
| 11 ns per witness byte, 20 ms per block | The unit costs in `docs/performance.md` |
| 1.6 cores per host | Calibrated, see below |

Real witnesses would take seconds of wall time per block. So one transfer costs as much as 32, the size settings are
divided by 32, and 1,500 accounts per shard give the reference's 630 witness bytes per transfer. 160 validators and
13 shards give each host about the reference's work. A 25 s run takes 15 to 20 s.

## Calibration

The first guess was 3 of 4 cores. That network carried 100,000/s and nothing collapsed except the limited links. The modelled
work adds up to about 890 ms a second per host at peak, while a real machine was 57% busy, or 2,280 ms. The rest is the API,
reads, keep-alives and tunnels. 1.6 cores give the model the same 57%. No other value was fitted.

| Case, before the redesign | Real machines, version 1 | Simulator |
|---|---|---|
| Capacity | 39,600/s | 37,400 to 43,400/s |
| A tenth of the machines lose power | About 17,000/s | 18,400/s with 153 seats; 24,800/s with prefixes |
| Stragglers | About 17,700/s | 15,900/s with prefixes |
| Limited links between regions | 10,600/s at 1 Gbit/s | 8,900/s at 500 Mbit/s |
| Bytes that cross regions | 34 kB a transfer, calculated | 31.8 kB |

These runs had no pacer yet. They had the old code's size constants divided by 32 too. Without that, its minimum part size doubled the traffic.

## What it lacks

Queues never overflow, so it is optimistic for limited links, and cannot show the burst losses at 200 Mbit/s per machine.
Blocks have 13 chunks and a chunk has 12 receipt batches, so their bytes and messages are understated. A hot shard weighs five
times as much as among 64. Random senders made 12 transfers a chunk vary by 29%, so shards send in turn.

## Cloud hosts

That model never showed the real network's late chunks. `--cloud` takes its values from the traces of commit 2fb2d534 in [the time budget](time-budget.md), and the earlier hardware stays for the tests.

| Value | Source |
|---|---|
| The median host loses 8% of its runnable time, a tenth over 32%. The share changes every 40 ms, and its mean every 800 ms | Stolen time of 100 machines: 5% at the median, 26% at the p90, at about 50% busy |
| One host in 50 takes twice the time | Two machines were 80% busy with half of the witnesses |
| One thread for a node's messages, timers and job results: 120 µs each, and 7 ns a byte | The network thread's 566 and 693 ms a second at 25,000 and 50,000/s |
| A tunnel of one thread for each host, in order of arrival: 7 ns a byte and 28 µs a message | Time outside the nodes' threads |
| 22 ns a witness byte, 24 ms a block, 6 ms to execute a chunk; 3.2 cores | Threads' CPU time for each job; the API and maintenance take the rest |

50 hosts have 32 shards and committees of the real size. A run of 20 s takes 2 to 4 minutes and 2 GB. Threads share cores evenly, so short jobs wait less than on Linux.
