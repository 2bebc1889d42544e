# The baseline and one-machine capacity

Later versions are measured against `c838e27d7a5e77ecdb7d728c60a78068c9a36975`, the first commit that
finalizes transfers end to end on real processes. The first candidate is
`eacedd8112c79a00d8877cf5c62ab4006e36fef6`.

| | Target | Baseline | Candidate | Ratio |
|---|---|---|---|---|
| Credit p99 at 10,000/s, median of 3 | <= 2,600 ms | 3,887 ms | 2,493 ms | 0.64 |
| Debit p99 at 10,000/s, median of 3 | | 2,935 ms | 1,495 ms | 0.51 |
| Chunks included at 10,000/s, median of 3 | >= 99.9% | 99.80% | 100% | |
| Capacity | 30,000/s | 9,000/s (3 of 3 runs) | 11,000/s (2 of 2 runs) | 1.22 |

The candidate meets the targets at 10,000/s and **misses the capacity target by a factor of 2.7**.

Capacity is the highest tested rate at which every run held 120 s with credit p99 <= 3.5 s, at least
99% of chunks included and a clean audit. The candidate also held 12,000/s (ratio 1.33) in 2 of 3
runs. The steps are about 10% of the rate, so the ratio is no more precise than that.

## Method

One otherwise idle virtual machine (32 AMD EPYC cores, 126 GiB, ext4) runs 64 validators, 16 shards,
10 million accounts and the load generator. Each run has a new network and a new seed of the skewed
workload, and starts at the full rate without warm-up. The commits alternate in three rounds. Each of
the two series below had a new machine.

The baseline has no `basalt audit`, so both commits use the candidate's audit and load generator. The
source of the generator and of `scripts/benchmark` is the same in both.

```sh
git worktree add ../baseline c838e27 && git worktree add ../candidate eacedd8
(cd ../candidate && cargo build --release -p basalt)
cd ../baseline && cargo build --release -p basalt
cat >../wrapper <<'END'
#!/bin/bash
if [[ $1 == localnet ]]; then exec target/release/basalt "$@"; fi
exec ../candidate/target/release/basalt "$@"
END
chmod +x ../wrapper

# In each checkout. The candidate ran the first series without --binary.
scripts/benchmark --binary ../wrapper --output results
scripts/benchmark --binary ../wrapper --output results --rate "$RATE" -- --drain-seconds 5
```

Every 120 s run passed the audit and the generator's checks, including the overloaded ones. Times are
in milliseconds. A dash is a percentile that falls on an unfinished transfer. "Certificate" is the
last certificate of each block; the endorsement timeout is 600 ms.

## 10,000 transfers/s for 120 s

| Round | Commit | Seed | Credit p50 | Credit p99 | Debit p99 | Chunks | Certificate p99 | Unfinished |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline (first run) | 1049434828 | 11,616 | 109,568 | 108,544 | 80.27% | 598 | 10,443 |
| 1 | candidate | 824483852 | 1,972 | 2,503 | 1,505 | 100% | 468 | 0 |
| 2 | baseline | 465262846 | 2,144 | 3,725 | 2,767 | 99.795% | 591 | 0 |
| 2 | candidate | 972684376 | 1,961 | 2,493 | 1,495 | 100% | 466 | 0 |
| 3 | baseline | 579082594 | 2,152 | 3,887 | 2,935 | 99.898% | 592 | 0 |
| 3 | candidate | 514029859 | 1,963 | 2,492 | 1,495 | 100% | 473 | 0 |

The median committee has 159 seats in the baseline and 77 in the candidate.

## Capacity: 120 s runs

| Round | Commit | Rate | Seed | Credit p99 | Debit p99 | Chunks | Certificate p50 / p99 | Held |
|---|---|---|---|---|---|---|---|---|
| 1 | baseline (first run) | 9,500 | 618979765 | - | - | 80.44% | 583 / 597 | no |
| 1 | baseline | 9,000 | 132663586 | 2,596 | 1,597 | 100% | 500 / 531 | yes |
| 1 | candidate | 12,000 | 553085897 | 2,659 | 1,693 | 100% | 459 / 555 | yes |
| 1 | candidate | 13,000 | 402468172 | 50,176 | 49,408 | 99.18% | 522 / 593 | no |
| 2 | baseline | 9,000 | 67262250 | 2,590 | 1,592 | 100% | 496 / 533 | yes |
| 2 | candidate | 12,000 | 952745828 | 2,565 | 1,567 | 100% | 457 / 532 | yes |
| 2 | candidate | 12,000 | 268549685 | 6,092 | 5,132 | 99.59% | 461 / 583 | no |
| 3 | baseline | 9,000 | 1824066 | 2,590 | 1,591 | 100% | 493 / 527 | yes |
| 3 | candidate | 11,000 | 778740294 | 2,536 | 1,539 | 100% | 427 / 513 | yes |
| 3 | candidate | 11,000 | 1009025159 | 2,528 | 1,530 | 100% | 421 / 499 | yes |

**The first run on each new machine is suspect**, and both times it was the baseline's. In those
rounds the virtual CPUs waited 36 s and 46 s for the host, against 1 to 5 s in the others. The failure
at 9,500/s was not repeated on a warm machine. If the baseline holds that rate, the ratio is 1.16.
Later comparisons should discard a warm-up run.

## Locating the limit: 10 s runs

We had guessed 25,000 to 35,000/s for the baseline and 50,000 to 70,000/s for the candidate. That was
three to six times too high, so every 10 s run failed. The drain was 5 s. Only the last three runs had
an audit and a balance check.

| Commit | Rate | Chunks | Unfinished | Median seats |
|---|---|---|---|---|
| baseline | 29,000 | 78.6% | 179,935 | 159 |
| baseline | 18,500 | 79.9% | 75,517 | 159 |
| baseline | 15,000 | 85.7% | 33,231 | 159 |
| baseline | 13,500 | 90.4% | 13,385 | 159 |
| baseline | 12,500 | 94.2% | 4,092 | 159 |
| baseline | 12,000 | 92.9% | 3,671 | 159 |
| candidate | 49,000 | 93.3% | 395,243 | 112 |
| candidate | 31,500 | 94.6% | 214,231 | 112 |
| candidate | 25,000 | 94.6% | 137,788 | 112 |
| candidate | 22,500 | 94.6% | 114,472 | 112 |
| candidate | 21,000 | 95.1% | 82,755 | 165 |
| candidate | 20,500 | 95.4% | 93,015 | 165 |
| candidate | 15,000 | 96.0% | 42,699 | 112 |
| candidate | 13,000 | 98.7% | 21,139 | 112 |
| candidate | 12,000 | 97.5% | 0 | 112 |

## What limits capacity

We took no profile. The reports show the following.

- **The generator is not the limit.** In the 120 s runs it used at most 0.9 cores on average, and its
  submit delay had a p99 of 19 to 24 ms, with a linger of 15 ms.
- **The endorsement window fills before the CPU does.** At 12,000/s the last certificate has a p99 of
  532 to 583 ms, while the machine averages 17 of 32 cores, including start-up and audit.
- **The first seconds decide the runs near the limit.** The failed run at 12,000/s was slow only for
  transfers of its first 30 s; afterwards no second had a credit p99 above 2.65 s. The run at 13,000/s
  cleared its backlog, and its last 10 s were at 2.7 s. The 10 s runs had 112 or 165 seats, against
  77 over 120 s.

An untested explanation of the last point: the network starts with larger committees, the step in
load causes omissions, and the planner then cuts the byte budget and raises it only slowly, because
certificates are close to its target of 516 ms.

## A second machine

On another 32-core EPYC with AVX-512 IFMA, 6d4f71d held 25,000/s for 120 s (credit p99 2,566 ms, every chunk, last
certificate p99 476 ms, clean audit). At 30,000/s, f01a1a5 finalized 26,526/s while a build and a second network ran.
These are single runs without the baseline. A first machine without IFMA would explain the factor of 2.3, since
signatures then cost four times as much, but its CPU flags were not recorded. A later check confirmed it: the first
machine is a Zen 3 with AVX2 only. `one-machine.md` continues from here.
