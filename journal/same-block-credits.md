# Credits in the block of their debit

The [credit overlay](credit-overlay.md) has replaced this design.

A cross-shard transfer waited a whole block for the destination's next chunk: the credit p99 was 2.97 s at peak,
and the debit p99 2.0 s. Producers execute in milliseconds, so they can exchange batches within the height.

## Recording the chosen root

| Option | Result |
|---|---|
| A flag in the chunk pointer | Changes the pointer, the summary and every stored key, and each reader of a chunk must remember to consult it. Not built |
| Inbox batches count as balance | A balance proof would need every pending batch. Not built |
| A fallback yields another chunk, with its own hash | Kept. Only the certificate check and the endorsers' stores see the endorsed form. Snapshots, replay and backfill needed no change |
| A root after each group of sources | An omission would delay about half as many credits, at one more proof evaluation per group. Not built |

`tests/model/root_choice.rs` runs the production runtime through 306 abstract states and about 15,900 transitions of three shards.
Without the fallback it finds minted money. The planted bug `kept-credit-root` fails 4 of 16 simulator seeds.

## One witness or two

These are runs of `basalt-sim --load`, whose hosts carry about 45,000/s. They compare designs and are not measurements of
machines. Each cell at 25,000/s lists three seeds, of which the first is from an earlier planner.

| | Inbox only | One witness after the exchange | Transfers first, then credits |
|---|---|---|---|
| 25,000/s: debit p50, s | 1.25, 1.26, 1.26 | 1.38, 1.36, 1.40 | 1.34, 1.33, 1.35 |
| Debit p99, s | 1.79, 1.80, 1.78 | 1.96, 1.93, 2.09 | 1.98, 1.89, 2.06 |
| Credit p99, s | 2.79, 2.80, 2.79 | 2.19, 1.93, 2.11 | 2.01, 1.89, 2.06 |
| Credits in their debit's block, % | 0 | 100.0, 99.9, 99.9 | 100.0 in each |
| Messages per second, about | 68,500 | 69,400 | 82,700 |
| Bytes between regions per transfer, about | 3,630 | 3,780 | 4,070 |
| 8,000/s, one seed: median last certificate, ms | 261 | 347 | 329 |
| Credit p99, s | 2.57 | 1.66 | 1.63 |

We expected pipelining to hide most of the exchange. It saves only 20 to 50 ms, because the credit witness has nearly half of
the bytes and the same distance to travel. It costs a fifth more messages, so only transfer witnesses of 64 KiB or more are
sent first. The credit witness omits the leaves and hashes of the first one; the two together were about 4% larger than one
witness with the same credits from the inbox.

Offered 60,000/s, chunks are full, take no same-block credits and do not wait: 43,800/s against 45,700/s without the exchange.
With a hot shard of 3,600/s, 99.7% and 99.9% of credits landed in their block, and the credit p99 fell from 3.0 and 3.2 s to
2.1 and 2.2 s. At 5,400/s that shard is near its limit, and the result depends on the planner: 9.5 s against 5.3 s without the
exchange in one version, and 2.8 s against 5.0 s in the next.

Placing all producers of a height in one region would make the exchange free. It would also put every witness of that height on
the links of one region, and lose them all with it. Not built.

## The tail

- A destination continues once all expected sources have made offers, so the cutoff matters only after a fault. At 180 ms it allows
  for 80 ms of delay and a late build, and leaves 420 ms for the rest.
- With 0.5% loss, about 15 of the 3,000 offers between regions would be lost at each height (calculated), and every block would
  wait for the cutoff. Repeating each offer lowered the slowest last certificate from 539 to 457 ms with 13 shards, in one run.
- For 20 s after a tenth of the hosts lost power, 70% of credits landed in their block, and the credit p99 was 3.95 s against 3.76 s
  without the exchange. An earlier planner gave 5.0 s against 3.7 s. Until the dead producers are replaced, everyone waits for the cutoff.
- At first, replicas discarded the same-block batches that their producer sent, and requested them again for statements. That was
  20,000 messages a second, and no answer was wrong, so only the traffic table showed it.

## Skipping offenders

One omitted source delays the credits of nearly all shards, so a producer with every twelfth turn could spoil 8% of blocks.

| Option | Result |
|---|---|
| Skip for hours after two omissions | Two faulty proposers could get every producer of a height skipped. Not built |
| A certificate clears the producer | An offender can obtain one and show it late. Not built |
| A score that falls with each included chunk | It must tolerate a third of omissions, and so would an offender's. Not built |
| Omission weight by distinct proposers, shared among a block's omissions; skips of 4, 16 and 64 included chunks | Kept |

An offender that withholds whenever it is trusted then causes 4 fallbacks in its first 600 blocks, and one in 780 later. On one
machine with 16 validators and 4 shards, a validator withheld its chunk at every fourth height: 22 chunks were omitted, and only 6
fell back. That validator needs a binary built with `--features byzantine`, and `protocol.withhold_chunks = true`.
Without it, that network credited 1,000/s with a p99 of 1.14 s.
