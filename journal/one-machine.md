# One-machine capacity

`baseline.md` ended at 11,000 transfers/s against a target of 30,000/s. **b4a9e9f holds 54,000/s, 6.0 times the
9,000/s of the baseline c838e27**, in three alternating runs each. The next steps, 58,000/s and 10,000/s, failed,
so the ratio is known to about 10%.

## Method

Capacity is the highest tested rate of the skewed workload at which every run held 120 s with credit p99 <= 3.5 s,
at least 99% of chunks included and a clean audit. One virtual machine (32 AMD EPYC Zen 3 cores, no AVX-512 IFMA)
runs 64 validators, 16 shards, 10 million accounts and the generator. Each series, A to F, had a new machine, and
each run had a new network and seed.

```sh
cargo build --release -p basalt
scripts/benchmark --rate "$RATE" --seconds "$DURATION" -- --drain-seconds 5   # plus --set KEY=VALUE before --
```

The baseline uses the newer commit's generator and audit through the wrapper in `baseline.md`. Every run passed the
audit and the generator's checks. Latencies are in milliseconds, and a dash is a percentile that falls on an
unfinished transfer. CPU time includes start-up and audit. "Host wait" is how long the virtual CPUs waited for the
host, which has other tenants.

## Capacity: 120 s runs, in order

| Series | Commit | Rate | Seed | Credit p50 / p99 | Chunks | CPU, s | Host wait, s | Held |
|---|---|---|---|---|---|---|---|---|
| D | 776e73b | 54,000 | 859247094 | 2,253 / 2,833 | 99.80% | 3,458 | 3 | yes |
| D | 776e73b | 58,000 | 661032265 | 2,267 / 2,923 | 100% | 3,578 | 2 | yes |
| E | c838e27 | 9,000 | 333364481 | 2,068 / 2,605 | 100% | 2,505 | 5 | yes |
| E | b4a9e9f | 58,000 | 1019557337 | 7,608 / - | 96.67% | 4,089 | 53 | **no**, 53,269/s |
| E | c838e27 | 10,000 | 82966686 | 3,591 / - | 90.88% | 2,968 | 12 | **no**, 9,252/s |
| E | b4a9e9f | 54,000 | 956359160 | 2,236 / 2,881 | 99.85% | 3,344 | 1 | yes |
| E | c838e27 | 9,000 | 1043539450 | 2,064 / 2,611 | 100% | 2,479 | 4 | yes |
| E | b4a9e9f | 54,000 | 43286498 | 2,182 / 2,757 | 100% | 3,252 | 2 | yes |
| E | c838e27 | 9,000 | 398931557 | 2,148 / 3,359 | 100% | 2,630 | 47 | yes |
| E | b4a9e9f | 54,000 | 869914497 | 2,197 / 2,759 | 100% | 3,276 | 1 | yes |
| E | b4a9e9f | 10,000 | 1069987511 | 1,691 / 2,215 | 100% | 1,099 | 3 | yes |
| E | b4a9e9f | 10,000 | 181094304 | 1,704 / 2,228 | 100% | 1,184 | 21 | yes |
| E | b4a9e9f | 10,000 | 292933318 | 1,696 / 2,220 | 100% | 1,134 | 12 | yes |
| F | 58aabd6 | 54,000 | 613395511 | 2,263 / 2,835 | 100% | 3,497 | 21 | yes |
| F | 58aabd6 | 54,000 | 784526630 | 2,269 / 2,930 | 99.80% | 3,435 | 5 | yes |

At capacity a transfer costs 0.51 ms of CPU time, against 2.3 ms in the baseline. 58,000/s leaves no slack: it held
on a quiet host and failed on a contended one, where the generator also fell behind (submit delay p99 9.6 s).
Series F repeats 54,000/s after later changes to the clock.

A further machine alternated two commits at 54,000/s, with full 120 s warm-ups. Credit p99 was 4,489 (warm-up, the
machine's first run), **3,544**, 2,774 and 2,772 ms for 9224c7d, and 2,755 (warm-up), 2,793, 2,748 and 2,753 ms for 17b15e0.
Their witness paths are the same, so over all series 54,000/s held in 11 of 12 timed runs.

## Each change by itself

2cec9b9 was offered 50,000/s for 30 s, with one change turned off at a time, alternating with the defaults. The
defaults finalize the whole load, so each gain, a ratio of medians, is a lower bound. Every run with a change
turned off left 6% to 24% of the transfers unfinished.

| Series | `--set protocol.` | Finalized/s | Chunks, % | Gain of the default |
|---|---|---|---|---|
| A | Defaults | 49,370; 49,389; 49,326 | 99.05; 100; 98.83 | |
| A | `fixed_seat_count=77` (independent seats) | 37,907; 39,758; 35,863 | 97.43; 97.68; 96.88 | 30% |
| B | Defaults | 49,355; 49,324; 49,376 | 98.48; 99.43; 99.62 | |
| B | `max_lead_ms=0` (no early sending) | 42,087; 41,983; 42,473 | 98.53; 96.43; 98.75 | 17% |
| B | `signature_hints=false` | 41,734; 42,676; 44,357 | 96.14; 95.71; 97.22 | 16% |

The defaults had a credit p99 of 3,401, 2,740 and 3,347 ms in A, and 3,556, 2,982 and 2,926 ms in B. The slowest
run with independent seats had a host wait of 40 s.

The target does not depend on early sending. In series C, 4d4de91 with `max_lead_ms=0` held 30,000/s for 120 s
three times, with every chunk and a credit p99 of 2,493, 2,475 and 2,476 ms.

## Discarded warm-up runs

Each series began with a short run, two in E, that was excluded in advance. None met the limits. We did
not establish the cause, so the capacity above does not cover a step from idle to full load on a cold machine.

| Series | Commit | Rate | Seconds | Credit p99 | Chunks |
|---|---|---|---|---|---|
| A | 2cec9b9 | 50,000 | 15 | 5,356 | 94.1% |
| B | 2cec9b9 | 50,000 | 15 | 6,276 | 94.4% |
| C | c838e27 | 9,000 | 10 | 9,264 | 96.4% |
| D | 776e73b | 50,000 | 15 | 5,388 | 94.1% |
| E | c838e27 | 9,000 | 15 | 10,880 | 95.4% |
| E | b4a9e9f | 58,000 | 15 | 6,632 | 94.7% |
| F | 58aabd6 | 54,000 | 15 | 6,848 | 94.4% |

## Version 2 on a contended host

fbd5508 and 9a3ab12 alternated for 30 s runs on 32 cores without IFMA, each with its own generator. Every audit passed.
Host wait covers both rates, and only the third pair is near a quiet host.

| Commit | Host wait, s | 10,000/s: credit p99 | CPU, s | 54,000/s: finalized/s | Credit p99 | Chunks | CPU, s |
|---|---|---|---|---|---|---|---|
| fbd5508 | 469 | 2,324 | 476 | 39,644 | - | 92.1% | 1,064 |
| 9a3ab12 | 896 | 1,935 | 525 | 26,940 | - | 91.4% | 1,456 |
| fbd5508 | 232 | 2,302 | 450 | 47,327 | - | 95.6% | 1,153 |
| 9a3ab12 | 372 | 1,892 | 519 | 46,733 | - | 96.8% | 1,202 |
| fbd5508 | 40 | 2,239 | 413 | 52,470 | 4,932 | 98.6% | 1,054 |
| 9a3ab12 | 51 | 1,298 | 436 | 49,410 | 7,936 | 94.8% | 1,173 |

Neither commit held 54,000/s. In the third pair, version 2 used 11% more CPU time for the same transfers. We did not
establish the cause; payment ids and the second witness add work to every member.

## Blocks of 500 ms, on release 0.2.0

With 500 ms blocks, one run on 32 AMD EPYC cores had a credit p50 of 0.43 s, a p99 of 0.68 s and a maximum of 0.75 s.
Every chunk was included, every credit was in the block of its debit, and the audit passed.

```sh
basalt localnet --dir net --validators 64 --shards 16 --accounts 1000000 --block-interval-ms 500
# In another terminal:
basalt load --network net/network.json --workload skewed --rate 10000 --seconds 30
```

## Cost of the fixes of 0.4.0

8 validators, 2 shards and 100,000 accounts carried 3,000 transfers/s for 40 s on 32 idle cores, three alternating runs each. The credit p99 was 1,090 to
1,098 ms with 0.3.0 and 1,095 to 1,098 ms with 3a3230f, and the CPU time 62.2 to 67.7 s against 65.5 to 68.5 s.

## Overload after the work on messages

`scripts/benchmark --accounts 1000000 --set network.transport=quic --rate 120000 --seconds 10`, alternating on 32 idle cores without IFMA, under a profiler at 99 Hz. fbcc1ba finalized 42,449, 52,933 and 45,048/s, and
cf868ab1 65,299, 73,442 and 65,532/s. The ratio of the medians is 1.45, as before, and **the target of 1.6 is missed.** Fewer messages did not move it, because the machine is bound by signatures:

| Threads | Share of all cores |
|---|---|
| Validation and prefetch, mostly Ed25519 | 51% |
| Network | 17% |
| The load generator, mostly signing | 13% |
| Admission | 6% |
| Building chunks and certificates, of which about half computes hints | 3% |
| Idle | 2% |

Keeping the hints from admission would save about 2% (estimated). The rest needs fewer members for each chunk.

## Version 5 against 0.4.0 and the baseline

`scripts/benchmark --accounts 1000000 --set network.transport=quic`, at 30,000/s for 15 s and at 120,000/s for 10 s, on 32 idle cores without IFMA. Each pair of commits alternated three times on its own machine, after one short run.
Each commit used its own load generator. The baseline has neither QUIC nor an audit, and every other audit passed.

| Commit | 30,000/s: credit p50 | p99 | 120,000/s: finalized a second | Credit p99 |
|---|---|---|---|---|
| fbcc1ba (0.4.0) | 1.01 to 1.03 s | 2.10 to 2.31 s | 48,660, 45,158, 45,032 | 18.4 to 19.8 s |
| 8e9ea9f0 | 0.84 to 0.86 s | 1.34 to 1.35 s | 69,006, 77,536, 73,354 | 10.2 to 12.4 s |
| c838e27 | 15.2 to 18.8 s | 41.7 to 46.1 s | 8,890, 9,737, 10,112 | 43 to 51% unfinished |
| b281a711 | 0.85 to 0.86 s | 1.33 to 1.35 s | 65,338, 80,764, 78,287 | 9.5 to 12.7 s |

The medians are 1.62 times those of 0.4.0 and 8.0 times the baseline's. The three pairs with 0.4.0 gave 1.42, 1.72 and 1.63, and the earlier series 1.45, so the target of 1.6 is within the noise, and not safely met.
