# Load generator: overhead, failover and checks

All figures are single runs on one 32-core machine that was also compiling (load average 14 to 35).

## Overhead

The protocol needs about 2.85 s of the 3.0 s goal, so the client may add only tens of milliseconds.
We chose to sign 1 s ahead, to send at most one partial batch per shard every 15 ms, and to learn
finality with one head long poll and one status request per shard and height. We built no
alternative: a waiting request per transfer would hold about 60,000 connections at 25,000/s.

With 16 real validators, 4 shards, 5,000 transfers/s and 1,000 reads/s for 12 s, credit p99 was
2,075 ms. The report and the history give the client's share:

| Step | p50 ms | p99 ms |
|---|---|---|
| Scheduled time to submission | 9 | 17 |
| Submission round trip | 1.7 | 13 |
| Head reply to status request | 0.5 | 0.7 |
| Status round trip | 5.8 | 11 |

At the reference size we had only a mock: 768 listeners, 64 shards, 40 million accounts, 25,000/s
for 15 s, with the generator pinned to 8 cores. CPU time includes setup and 100,000 balance reads.

| Run | CPU s | Submit delay p99 ms |
|---|---|---|
| skewed | 32 | 17 |
| hot-sender | 24 | 30 |
| skewed, 5,000 reads/s, history (352 MB) | 39 | 62 |

The 62 ms is unexplained; the machine's load doubled during these runs. Credit p99 was 2,138 to
2,258 ms against an ideal 1,990 ms. The mock executes and answers under one lock (status p50 47 ms),
so these runs do not isolate the client's latency.

## Failover

Mock nodes with 200 ms blocks, where two of each shard's three replicas fail at once. The figures
are the maximum credit latency in ms, which is 415 without a fault.

| Design | Silent | Partitioned | Slow by 250 ms |
|---|---|---|---|
| Timeouts, a probe of the other replicas, one resend of accepted transfers | 2,992 | 4,190 | 945 |
| Also cancel submissions to a suspended node, and resend at two failovers (chosen) | 1,392 | 1,994 | 947 |

Our first guess was that the probe would be enough. It found the second failed replica quickly, but
requests already sent there still waited for a doubled timeout. Resends stay limited to two, because
an overloaded network makes every replica look slow. That case has not been measured.

Stopping the selected replica with SIGSTOP among 16 real validators at 2,000/s gave one failover and
a maximum credit latency of 3,075 ms.

The generator keeps its own node selection, although the audit and the wallet use the SDK's pool. That pool decides for each call: it hedges a
slow request and retries a failed node after 30 s. The generator pins each shard's stream to its nearest replica, moves it on a threshold of round trips, and returns
only after a probe, which the figures above depend on. Only the order of failed nodes is common to both. A merge was not tried.

## Checking partitions

A partition knows all debits of its senders but not their credits, so it cannot compare a closing
balance. Every partition therefore generates the whole schedule, derives the same sample of at most
1,000 balances, and reports its own change of each; the merge compares the sums. A test with a mock
ledger shows that one repeated credit fails an unpartitioned run.

## Signing

Deriving each sender's key and signing took 9% of all CPU time with 16 validators on one machine, and half of the
generator's. With aws-lc, which the binary already links for TLS, that takes 26, 25 and 26 µs per transfer in place of
68, 59 and 62 µs with ed25519-zebra (alternating, on a busy Zen 5). crrl took 37 and 48 µs.
