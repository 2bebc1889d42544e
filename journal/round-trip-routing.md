# Routing by measured round trip or by region label

The pings of `network-time.md` also give round trips. Duties cannot use them, since all nodes must agree on duties, so
measurements decide only where a sender has a choice. `protocol.route_by_round_trip = false` selects the labels alone.

Simulator: 96 validators in four regions, 4 shards, 120 blocks over 6 seeds. To keep the runs short, witnesses were scaled
down to 12 kB in six parts, with a lowered minimum part size, and uplinks to 40 Mbit/s. Times are p50 / p99 in ms from the
start of the height. Differences under about 3 ms are noise.

| Case | Design | Certificate | Finality | Included | Chunks with recovery parts |
|---|---|---|---|---|---|
| Healthy | Labels | 162 / 187 | 341 / 351 | 100% | 0 |
| | Measured | 164 / 185 | 341 / 347 | 100% | 0 |
| 20% send with 300 ms of delay | Labels | 171 / 495 | 417 / 1,061 | 97.1% | 96% |
| | Measured | 173 / 499 | 412 / 948 | 97.9% | 68% |
| 5 validators die, three times | Labels | 162 / 277 | 406 / 1,287 | 98.5% | 58% |
| | Measured | 160 / 267 | 404 / 1,286 | 98.5% | 58% |
| 20% have wrong labels | Labels | 203 / 324 | 431 / 533 | 100% | 40% |
| | Measured | 175 / 310 | 382 / 494 | 100% | 71% |
| 32 validators, too few for regional relays | Labels | 242 / 271 | 415 / 433 | 100% | 0 |
| | Measured | 195 / 256 | 373 / 419 | 100% | 98% |

Each change alone, against the labels:

| Change | Effect | Verdict |
|---|---|---|
| Parts of the fastest relays first | Median certificate 27 ms earlier with wrong labels, 46 ms with 32 validators. Nothing with stragglers, probably because samples are up to 12 s old | Kept |
| With it, pinging the relays just before the height | With stragglers, 97.9% included instead of 97.1%, and 6% fewer bytes | Kept |
| Relay timeout from the round trip | With wrong labels, no resent parts and 10% fewer bytes, but the median certificate is 8 ms later | Kept: with the others it costs no time |
| Most distant recipient first | Finality p99 5 ms earlier when healthy | Kept |
| Fastest proposal relays | Median finality 9 ms earlier with wrong labels | Kept |
| Votes to the nearest collector first | None: all copies leave within microseconds, and every collector needs a quorum | Built in 29adf19, removed in c96d17f |

Measurements are the default. With correct labels and large regions the designs tie, as guessed earlier. The simulator does
not charge for decoding, which recovery parts cause, so a network that is short of CPU may do better with the labels.

The first runs were misleading: with two parts per witness, the minimum of four relays hid slow ones. The next ones sent
spares even when healthy, because every new network omitted a chunk at height 1. Validators that began to vote after a
producer dropped its parts as expired (fixed in 72878f9).

On 25 real machines near capacity (200 validators, 35,000/s, alternating 25 s runs of 2cec9b9) the designs tied. Credit p99
was 3.03, 3.35, 2.99 and 3.24 s with measurements, and 4.06, 3.18 and 2.95 s with labels.
