# Crossing each region boundary once

Relays used to be in the producer's region, so about 50 copies of each witness crossed regions. Figures are from single
runs of `basalt-sim --load` (`network-model.md`), over the 15 s of each fault.

| At 25,000/s | Before | After, with the planner of `planner.md` |
|---|---|---|
| Bytes that cross regions, per transfer | 31.8 kB | 3.6 kB |
| All bytes, messages | 1,086 MB/s, 72,700/s | 1,148 MB/s, 68,600/s |
| 500 Mbit/s between regions | 8,900/s, 91% of chunks | All, 100% |
| Power loss: chunks, debit p99 | 95.4%, 5.0 s | 98.5%, 2.2 s |

Of the 3.6 kB, parts take 2.9, bodies and rebroadcasts 0.34, forwarded transactions 0.18 and everything else 0.25.

## Repairs

A dead relay takes its part with it. A repair without a wide-area round trip therefore needs redundancy that has already
crossed, and the choice is whether all members get it or only a standby relay. The rows are at 15,000/s without a lead,
which would hide the differences.

| Design | Last certificate p50, ms | With 0.5% loss between regions | Crossing bytes, healthy / with loss |
|---|---|---|---|
| Before | 358 | 370 | 34.3 / 34.4 kB |
| Standbys for 40% (kept) | 347 | 362 | 4.2 / 4.2 kB |
| 20% of them sent to all members | 388 | 387 | 4.2 / 4.2 kB |
| None; members pull from the producer | 339 | 363 | 3.8 / 5.2 kB |
| Standbys, 8 parts instead of 4 | 374 | | 4.2 kB |
| Standbys, always two relay layers | 346 | | 4.2 kB |

CPU time per byte and message is the limit, so spares and small parts lose. Standbys cost 8 ms and do nothing for latency under
light loss, where spare seats cover a late region. They are kept for failed relays: without them a power loss omitted 4 chunks
instead of 3 with a p99 of 2.48 s instead of 2.19, which is weak evidence, and one dead relay makes the producer send about four
witnesses' worth. With 10% of relays dead, 4 of 6 parts reach a region with probability 98.4% (calculated).

A second relay layer tied at first, also for a hot shard's 1.3 MB, so it started only above an upload of 2 MiB. The first run
on real machines then showed a tenth of the parts reaching their relays after 225 ms. The simulator had lacked the transport's
pacer, which makes a producer's 1.4 MB take 60 ms. With it, two layers gave a last certificate of 342 instead of 350 ms and
47,300 instead of 46,200/s. They omitted 9 instead of 8 chunks in two power losses, and 7 instead of 3 with stragglers. The
limit is now 256 KiB, about one burst of the pacer.

Relays no longer confirm, because members notice a failure sooner and closer. The first version sent 86 MB/s of pulled parts
across regions: a standby that was also a member started its repair timer before it had any part.

The producer at first served 8 witnesses' worth to all members together, which a few faulty ones could use up. With a fifth of
48 validators answering pings, relaying nothing and pulling from the producer, blocks had these numbers of 40 chunks:

| Limit | 180 seats, one / two relay layers | Planned committees, one / two layers |
|---|---|---|
| Shared | 26 / 27 | 32 / 22 |
| One witness for each member (kept) | 38 / 36 | 38 / 27 |
| The same coalition, but it relays | 40 / 40 | 39 / 39 |

Four `--load` cases did not change, and an overload carried 44,500 instead of 45,100/s. Two layers remain weak against such a
coalition, because each part needs two honest relays.

## Other messages

| Message | Change | Crossing copies on the reference network |
|---|---|---|
| Bodies, applied receipts, rebroadcast transactions | One signed multicast, relayed by each region's next producer | 3 instead of 9 |
| Vote certificates | Only the proposer sends to everyone; each collector serves its own region first | 1,200 instead of 2,400 |
| Proposals | Distant relays first | 42, unchanged |

Relays for certificates, and a regional layer for proposals, were not built. Each would save under 1.5 MB/s of the 150 (calculated),
and would let a faulty third of stake cut a region off from an honest proposer. The latency effect of the new send orders was not
measured: it needs 800 validators, and that simulation did not finish in four minutes.
