# Cluster results of 0.3.0

The last runs of the reference network and of a quarter of it, before release 0.4.0 and protocol version 5.
[Measurements on the reference network](reference-network.md) has the runs that led to them.

## Reference network

800 validator processes, 64 shards and 40 million accounts run with default settings on 100 virtual machines. Each
machine has 4 cores (AMD EPYC with AVX-512 IFMA), 16 GB and about 1% of the stake. The round trips between the four
regions are A-B 70, A-C 110, A-D 60, B-C 160, B-D 130 and C-D 160 ms. Each region has one 8-core load machine.

Links have an MTU of 1500, so nodes use QUIC. Traffic passes through tunnels that run on the validators' cores, and the
machines differ in speed by up to a factor of 2.

[The network benchmark](../docs/load.md#on-many-machines) produced the figures in one run of commit 5c0b283. The load is 25,000
skewed transfers/s and 5,000 reads/s unless a row says otherwise. The history check of every case passed, and so did the
audit of the chain, with 30 million transfers. A transfer is *unfinished* if it is not final 6 s after the load ends (40 s
in `overload`).

### Peak load

The case is `healthy:600`: ten minutes without faults.

| Measure | Target | Result |
|---|---|---|
| Credit p50 | 1.3 s | 1.26 s |
| Credit p99 | 1.8 s | 1.800 s, with no margin. The p99.9 is 1.93 s |
| Debit p99 | 1.65 s | **Missed:** 1.80 s |
| Credits in their debit's block | 99.5% | 100% |
| Blocks that omit a chunk | Under 0.5% | 0 of 602 |
| Bytes between regions per transfer, all messages | 6 kB | 4.7 kB |
| Witness bytes per transfer | | 658 |
| Per validator and second | | 135 ms of CPU, 1.65 MB and 110 messages sent |
| Largest process | 500 MB | 276 MB |
| Cold start, until the last validator is ready | 15 s | 14.9 s |

A transfer waits up to 1 s for the next chunk, which leaves about 200 ms before its height starts. From that start,
rounded up to 25 ms, a chunk is certified after 125 ms and the block is final after 475 ms, or 225 and 675 ms at the
p99. With the lead, that is about 290 ms above the [floor](reference-network.md#steps-of-a-height) of the
regions' delays, mostly from waiting for a core.

![Arrival of chunk certificates at the proposer](../docs/plots/certificates.png)

### Faults and skew

Every transfer finished unless the row says otherwise. Rates are means over the whole case.

| Case | Method | Target | Result |
|---|---|---|---|
| 0.5% loss and 10 ms of jitter between regions | `lossy:30` | p99 2.0 s | **Missed:** 2.90 s. Two of 2,048 chunks were late |
| 10 machines lose power for 35 s; two return with empty disks | `power-loss:120` | p99 3.0 s, worst 10 s 4.0 s, none over 10 s | **Missed:** p99 3.01 s, worst 10 s 4.48 s. The slowest took 6.1 s. From 12 s after the loss, a second's p99 is 1.7 to 2.6 s. All ten are ready within 37 s of their restart |
| 20% of stake is slow for 35 s, and one shard sends 30% | `hot-stragglers:45` | p99 4 s | **Missed:** 5.6 s for unrelated transfers. The hot shard carried 5,100 of 7,800/s, so 9% of all were unfinished |
| A region's validators are cut off for 30 s | `region-cut:50` | The full rate, p99 5 s, none over 10 s | **Missed:** p99 6.4 s, slowest 12.1 s, and 22,600/s during the cut |
| The same in one direction | `region-one-way:50` | The same | **Missed:** p99 14.7 s, slowest 21.5 s, and 21,800/s during the cut. Clients of the other regions had a p99 of 7.3 s |
| One receiver takes 50% | `hot-receiver:20` | p99 2.8 s; unrelated 2.0 s | 1.75 s; 1.75 s |
| One sender sends 25% | `hot-sender:20` | The same | 2.09 s; 1.75 s |
| One shard sends 30% | `hot-shard:20` | The same | 2.09 s; 1.77 s |
| 10,000 distinct credits/s into one shard, of 42,000/s | `receipt-flood:20` | 10,000/s, each within 10 blocks | All of them, within 1 block, at a p99 of 2.16 s |

A block that waits for its timeout is final about 900 ms into its height, which leaves the next chunks about 650 ms.
Without a region each member gets twice the witness bytes, and a certificate takes about 600 ms. Many chunks are then [a
block late](../docs/late-inclusion.md).

![Latency and throughput when 10 machines lose power](../docs/plots/power-loss.png)

### Capacity and roofline

These cases have no reads. The target is 80,000/s under overload, and 75,000/s with a credit p99 of 3.5 s and 99% of
chunks. **Both are missed.** A rate counts until the last transfer is final.

| Offered | Method | Finalized | Credit p99 |
|---|---|---|---|
| 45,000/s | `capacity:25:45000` | All, with every chunk | 1.87 s |
| 80,000/s | `capacity:25:80000` | All, at 78,600/s, with 93.5% of chunks | 5.8 s |
| 130,000/s | `overload:20:130000` | All, at 73,000/s | 19.3 s; the longest wait was 28 s |

The [calculated minimum](reference-network.md#roofline-at-an-mtu-of-1500) for one machine is 860 ms of CPU a
second at 55,000/s, so evenly shared work would allow about 350,000/s. A machine uses about 2,400 ms at 78,600/s, over
half of it in the network thread, the kernel and the tunnel. The slowest machines are the limit: under overload they are
84% busy, and the median one 73%.

### Cases last measured on commit 5b5ab6c

That build of 0.3.0 paced its packets less gently. The runs with 60,000-byte
packets, which use TCP, had no history check or audit.

- `stragglers:55`, with 20% of stake slow for 45 s, **missed** its p99 of 3.2 s with 5.6 s.
- `stalled-shard:45`, whose replicas stop for 25 s, kept 99.1% of chunks and a p50 of 1.50 s.
- `region-bandwidth:25`, at 500 Mbit/s between regions, had a p99 of 2.07 s (target: 3.0 s).
- `machine-bandwidth:25`, at 200 Mbit/s per machine, carried its 4,000/s with every chunk and a p99 of 1.93 s.
- An idle validator used about 75 ms of CPU a second, by thread times over 8 s. That **missed** 50 ms.
- Large packets **missed** both targets. `capacity:25:100000` had a p99 of 5.1 s instead of 2.0 s. Offered 150,000 and
  200,000/s, the network finalized 112,800 and 83,300/s instead of 200,000/s.

## A quarter of that network

200 validators with 16 shards ran on 25 such machines at 6,250 transfers/s, the peak's load per machine. The history checks
and audits passed.

| Case | Target | Result |
|---|---|---|
| One replica [withholds its chunks](../docs/coalitions.md#running-them) for 150 s | p99 2.0 s | **Missed:** 2.72 s. Each of its turns makes a block wait for the timeout |
| A machine's eight validators sync from empty disks, with 1% loss | 30 s | 8.3 s |
| `scripts/replace_validators.py` rotates a key and replaces 34% of stake in four steps | 1 s blocks; worst 10 s 4 s | 1,000 ms; 1.74 s. It took 24 minutes |
| Three machines with 12% of stake are then destroyed | The same, and their replicas are repaired | One interval of 1,051 ms; 3.57 s. All 25 replicas were replaced within 62 blocks |

The last two rows are from commit 22413ff. To shorten the snapshot cycles that pace a replacement, their genesis had
400,000 accounts, a payment id window of 40 s and `repair_after_blocks` 40. Their load paused for 65 s between two
steps.
