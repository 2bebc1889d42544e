# Witness distribution and chunk budgets

Each row is one run of 15 to 50 s. "Quarter" is the network of `committees.md`. Machines of one cluster
differ by up to a factor of 2 in speed, and repeated runs by about 30 ms.

## Structure, decided before the first run

- **Relays are in the producer's region,** so a part crosses one wide-area link instead of two.
- **Relays are evenly spaced by stake** rather than drawn independently, since a chunk waits for its
  busiest relay. The first formula left some validators without duties, which a test found. The second
  gave one validator a whole small witness, which the simulator found.
- **Endorsements go to per-shard aggregators,** not to the proposer. The proposer then receives 128
  messages instead of 8,000 and verifies certificates in 4 ms batches. One aggregator is in the
  proposer's region, so the extra hop is local.
- Regions come from the genesis. Choosing by measured round trip came later (`round-trip-routing.md`): within a region all
  round trips are 2 ms, and collectors in every region already let the fastest path win.

## Parts

| Quarter, 25,000/s, 76 seats | Certificate p50 / p99, ms | Credit p99, ms |
|---|---|---|
| 32 kB parts, 10% spares | 440 / 575 | 3,093 |
| 58 kB parts | 395 / 505 | 2,762 |
| 58 kB parts, no spares (kept) | 355 / 425 | 2,709 |
| 58 kB parts, 10% spares, CUBIC instead of BBR | 370 / 450 | 2,728 |

Without spares nobody decodes, and a silent relay costs one confirmation timeout. QUIC was left out at first
for its CPU cost per byte; `quic.md` has the later comparison.

## Toward 100,000/s on the reference network

| Change | Certificate p50 / p99 | Included | Credit p99 |
|---|---|---|---|
| 71 seats, no spares; at 90,000/s | 400 / 490 | 100% | 2.94 s |
| The same at 100,000/s | 450 / 575 | 98.4% | 12.0 s |
| Signature previews, with the next row's changes | 325 / 585 | 76% | collapsed to 35,000/s |
| No previews; bodies and receipts wait for the certificate; the relay timeout follows the load | 420 / 555 | 97.1% | 6.1 s |
| glibc keeps freed buffers | 405 / 495 | 99.9% | 2.94 s |
| Building before the height starts, and the changes of `witness-cpu.md` | 355 / 455 | 100% | 2.93 s |

A fixed relay timeout of 110 ms fired for 1.8 of 13 parts per chunk under load, which added bytes and
forced decoding. Following the load cut that to 0.1.

**Previews failed** (commit 497bda1, removed in 68a8dc4). The producer sent pending signatures to the
committee 200 ms before the height. The guess was that this time is idle. At 100,000/s it is not: block
verification, execution and voting fill it, the machines are 60% busy on average, and the slow ones 80%.
Previews queued for 135 ms and ran into the window. After the first omissions they also carried the
backlog, which multiplied the wasted checks. At 25,000/s they gained 15 ms (175 against 190 ms) and did
not help the hot shard. That run also showed that refused retries cost more CPU than validation did, so a
full mempool now refuses before it verifies signatures.

## One hot shard

A 2.3 MB witness took 400 to 560 ms and was omitted every fifth height, and each omission halved the
budget. The guess was serial CPU time. Parallel signature checks and early building did not fix it. The
clue was that 4.2 MB chunks took only 345 to 415 ms in the heights after repeated omissions, when spare
parts were on: among 40 relays one is always slow. Witnesses above 16 parts now get spares, and no chunk
was omitted in the next run (credit p99 3.0 s, from over 13 s). A single omission now cuts the budget by
15% instead of half.

## 200 Mbit/s per machine

With 40 kB chunks the links were under 20% used, yet the median certificate took 250 ms, the 90th
percentile 480 ms, and 8% of chunks were omitted. About 1% of packets needed a loss probe: all relays send
in the same 10 ms and overflow the link's queue. Less client traffic and 30% spares both changed nothing.
The producer now spreads its parts over the slack between the median certificate and 410 ms, when the tail
is late. Chunks rose from 40 to 60 kB and inclusion from 90% to 96%. Members also pull only once parts have
stopped arriving, and omissions now weigh four times more in the budget.

## Loss of a region

The first block after the loss omitted 76% of chunks, which the planner took for overload although the
rest were on time. Budgets collapsed and credit p99 was 12.8 s. Overload now also requires late certificates.

## Two-minute runs that missed

**200 Mbit/s.** Pacing alone gave 4,100/s and 93.1% of chunks, because all shards still sent their parts at the
same instants. A random phase per shard and 12 smaller parts gave 5,290/s and 94.2% (95.1% after the first 15 s).

**Stalling validators.** The largest validators, with 20% of stake, were paused for 330 of every 370 ms. Half of
their acknowledgements were still on time, so they kept all duties.

| Change | Included | Finalized | Credit p99 |
|---|---|---|---|
| None | 89.8% | 19,300/s | 20% unfinished |
| Producers remember lateness for 16 blocks, avoid those relays and ignore those proposers' times | 95.5% | all | 21.6 s |

What remained: stalled chunk producers cost 2% of chunks, and three proposers stalled inside a 50 ms verification
grace and dropped 37 to 63 chunks each. The grace is now unbounded for certificates that met the deadline; that was
not measured with this fault. A longer memory in the chain's attendance would fix the producers, but would let a
faulty third of stake keep a shard's honest replicas out for good, and suppress honest seed reveals. It was not built.
`stalling-validators.md` has the fix.

Several two-minute runs were discarded and repeated because one load partition was missing: its machine was lost,
or its setup overran the start time. One history check of the hot receiver reported unsubmitted transfers. They were
the previous flood's backlog, which executed in the run's first heights, so `--complete-for` did not hold.

## MTU 1500

The quarter network at 6,250/s, with the MTU set on each machine's route. One 50 s run each.

| Congestion control, part size | Finalized | Included | Last certificate p50 |
|---|---|---|---|
| CUBIC, 40 kB | 4,800/s | 99.7% | 509 ms |
| BBR, 40 kB | 5,100/s | 96.5% | 494 ms |
| CUBIC, 13 kB | 5,886/s | 99.7% | 491 ms |

With large packets the last certificate takes 212 ms. In the first run machines were only 33% busy, so the likely cost
is slow start: a 40 kB part exceeds the initial window and needs a second round trip. The planner probably makes it
worse by taking the resulting tail for burst loss: half of the parts were relayed after 75 ms instead of 25, which is
what pacing does. Next to try: 13 kB parts by default, and pacing only after omissions. `quic.md` has the cause and the fix.

## Commits of the first published runs

27ddf97: power loss and stopped shard. 5fd5977: hot sender, hot shard, flood, random stragglers, stalling validators
and 75,000/s. f01a1a5: hot receiver, largest stragglers, lost region and MTU 1500. 6d4f71d: peak, 100,000/s and 12 seats.

The peak's last certificate missed 400 ms (p99 463 ms), although a 20 s run on fresh machines gave 331 ms. The first
guess was needless pacing. The plot then showed certificates arriving before the proposer's height began, so the clocks
had probably drifted during the 90 minutes. Nodes correct only errors above 400 ms. The offsets were not measured.

Rerun of the 200 Mbit/s row on 6d4f71d (paced target 0.77, one run): 3,663/s and 95.6% of chunks, with a clean history check and audit. 5fd5977 gave 5,290/s and 94.2%. Each setting meets one half of the target; a value between them is untested.

## Two parts instead of four

A fifth of real machines are slow at any time, and a member waits for the slowest of its relays. Each part also costs it a wake-up and an acknowledgement. From
`basalt-sim --load healthy --cloud --hosts 50 --seconds 16`, one run each; times are ms after the chunks close. The first five rows precede the demotion of slow validators.

| Rate | Fewest data parts, standbys | Largest part | Witness received p50, p90 | Certified p50, p90 | Credit p99, s | Messages a second |
|---|---|---|---|---|---|---|
| 50,000/s | 4, 2 | 60 kB | 145, 338 | 368, 598 | 3.01 | 94,767 |
| | 3, 2 | 90 kB | 137, 319 | 369, 576 | 3.03 | 91,258 |
| | 2, 1 | 150 kB | 127, 256 | 332, 504 | 2.58 | 84,779 |
| | 2, 2 | 150 kB | 118, 228 | 320, 463 | 2.18 | 83,493 |
| | 1, 1 | 150 kB | 135, 315 | 351, 530 | 3.01 | 85,503 |
| 70,000/s | 4, 2 | 60 kB | 127, 227 | 307, 472 | 2.84 | 91,383 |
| | 2, 2 | 60 kB | 118, 191 | 304, 410 | 2.07 | 89,695 |
| | **2, 2** | **120 kB** | 115, 182 | 298, 388 | 2.00 | 84,132 |
| | 2, 2 | 180 kB | 120, 206 | 309, 436 | 2.44 | 82,614 |

The standbys of a small payload now double the producer's upload instead of adding half. The bytes between regions changed by +4% and -2%, because members pull less. The relay allowance, which the
simulator's weighted transfers do not reach, still limits parts to about 90 kB on the reference network.

**Two failed relays then left a region without any part,** so its members never pulled, and a test lost ten of twelve chunks. The first standby of such a payload now sends them a notice: the part without its bytes. That restores the three
senders that a payload had at least, for one short message. A note from the relays to their standby would need fewer messages, but two faulty relays could send it and withhold their parts. Before version 5, a third relay copies a recovery part instead.
With notices, the chosen row had 304, 418 ms and 2.03 s.

On the reference network, without notices and with one run of 20 s each on the same machines, the credit p50 and p99 were 1.51 and 2.31 s instead of 1.53 and 2.29 s at 50,000/s. At 70,000/s they were 1.85 and 4.16 s instead of 2.34 and 4.60 s,
with 90% instead of 78% of the chunks. A validator sent 11 to 12% fewer messages, but 12 to 19% more bytes crossed regions. So the simulator overstated the gain.
