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

## The wallet mix

| Decision | Alternative, and why not |
|---|---|
| The treasury funds the providers at offset 0, and exchanges start after 5 s | A set-up phase needs coordination between load machines, and its transfers would be missing from the histories |
| A settlement is scheduled at least 5 s after its hold, whatever became of that | Waiting for the hold would close the loop, and an overloaded network would get less load. Overload shows as declined settlements instead |
| The oldest hold is settled whenever the target count is open | With a fixed lifetime, the count depends on the rate, and 500,000 need exactly 60,000/s |
| A hold's settler is in its sender's partition | Only that partition knows the hold's id, and the checker expects each history to have all transactions of its senders |
| The model adds held to available amounts | It would otherwise need the releases, which no client sends and which continue into later runs |
| Cardholders are uniform | The first Zipf rank of 200 million would have over 2,000 open holds, and the limit is 256 |

64 validators, 16 shards and 1 million accounts on an idle machine with 32 cores, over QUIC, for 20 s with seed 1. One run each, alternating. Because of the ramp,
these short runs have 40% transfers, 19% exchanges, 27% holds and 14% settlements. Nothing was declined or unfinished.

| Workload | Offered | Chunks included | Credit p99 in ms: transfer, exchange, hold, settlement | Witness bytes each | Open holds |
|---|---|---|---|---|---|
| `skewed` | 30,000/s | All | 1,370 | 370 | |
| `skewed` | 60,000/s | All | 1,602 | 322 | |
| `skewed` | 75,000/s | 87% | 4,323 | 299 | |
| `wallet-mix` | 30,000/s | All | 1,409, 1,419, 1,407, 1,424 | 427 | 85,044 |
| `wallet-mix` | 40,000/s | All | 1,508, 1,519, 1,506, 1,521 | 409 | 113,437 |
| `wallet-mix` | 50,000/s | All | 1,689, 1,721, 1,682, 1,722 | 396 | 129,181 |

At 4,000/s on 8 validators, the nodes took 31% more CPU samples with the mix. A quarter of that increase was the allocator, because a boxed operation with its legs
takes two or three allocations. No other function had over 6% of it.
