# Overload, and the drain after a halt

The reference network finalized 65,000 of 250,000 transfers/s, in blocks that were full and empty in turn, and had a backlog a minute after a halt.

All figures are from `basalt-sim` with a temporary patch that printed each chunk and the CPU time of each kind of job. *Saturated* is `--hosts 12`, whose hosts are 80 to 100% busy under
overload. *Cloud* is `--cloud --hosts 24`, with 70 to 85%. The machine was too busy for 50 hosts, and for three seeds of each variant. Seeds differ by up to 10%. Unless stated, clients
resend to the same replica after 3 and 6 s and then every 8 s, about as `basalt load` does.

## The halt

The saturated network carries 60,800 and 64,600 of 110,000/s. At 48,000/s it halts for 30 s, so the spare capacity allows a drain in about 100 s. A trace showed two causes.

- **Each producer checked the whole backlog.** It read the state for every unverified copy, once or twice in each turn, to select one chunk. That took 12 to 15% of the CPU time, against 4.5% under
  steady overload, and so most of the spare capacity. The slowest hosts saturated, and a third of the chunks were two blocks late. Admission bounds a backlog in budgets, but it had used the large ones from before the halt.
- **The first chunks were far too large.** A budget that timely, prefetched chunks leave unused is an estimate. All shards filled theirs at once, with up to 197 weighted transfers where 60 are sustainable. Those chunks were lost,
  each further empty block halved the budgets, and chunks of 1 to 10 transfers followed.

| Thousands/s after the halt, seed 1 | First 20 s | Next 20 s |
|---|---|---|
| Before, with clients that resend every 3 s to a random replica | 16.2 | 40.8 |
| Before | 26.0 | 48.8 |
| Budgets move toward the mean, and a loss halves them only every third block | 24.6 | 44.5 |
| **After a halt, a budget is at most 1.5 times the largest recent chunk** | 32.2 | 43.2 |
| That, and a producer checks only the oldest 300 copies | 38.5 | 61.2 |
| **That, with both ends of each queue instead** | 40.8 | 57.0 |
| Seed 2, before | 34.9 | 47.3 |
| **Seed 2, with both rules** | 51.1 | 58.2 |

The checks now take 5% in the second interval. Their limit was not measured without the other rule. The oldest copies alone would let a heavy sender, declines or a congested destination hide new transactions. So a producer checks the oldest four and the newest two shares of each origin.
A transaction that more than two shares follow within one block can wait until it is among the oldest, or until its own replica produces.

**The target of 1.25 times is still missed.** At the later rates a drain takes 1.6 to 2 times what the spare capacity allows (calculated), where before it made no progress. A third of the chunks are still two blocks late. The target leaves 6 s of the
capacity unused, and with the 3 s clients the first 8 s alone lose 6.2 to 6.9 s on three of four seeds, which is the expected failure `halt_drains_within…`. The first three blocks are empty, the chunks that follow are two blocks late, and the
halving has made their successors small. The probable cause is that the resumed nodes process the messages and the copies of the whole halt then. No run lasted until the backlog was gone.
The backlog of 110,000/s in [the test limits](test-limits.md#the-load-that-causes-the-two-block-cycle) was not examined again.

## Alternating blocks

Staggered shards cannot pass `overload_gives_steady_full_blocks`. It requires a chunk of 97% of the shards in each block, and a staggered network has half. That takes the one-block cycle, which
[carries less](bug-budget-overshoot-under-overload.md#full-and-empty-blocks-still-alternate) than `overload_gives_steady_blocks` requires, or [chained chunks](prefetch.md#backlogs-late-chunks-and-early-closing).
Runs that became staggered by themselves saturated their slowest hosts, which the load latency does not show. The known issue remains.

The budgets of equally loaded shards drift apart, to between 22 and 120 transfers, because each is multiplied by its own noisy ratio. I expected equal ones to carry more. They carried less, with more chunks that were two blocks late.

| Saturated, 110,000/s offered for 24 s | Thousands/s, seeds 1 and 2 | Chunks two blocks late |
|---|---|---|
| **Unchanged** | 60.8, 64.6 | 10, 6 |
| A small budget is multiplied by the square root of the mean size over its own | 59.8, 52.3 | 24, 21 |
| A large one too | 64.2, 57.6 | 15, 28 |
| The power 0.7 of that quotient, and the square root of the ratio | 61.2, 61.8 | 16, 49 |

| Cloud | Thousands/s of 200,000, seeds 1 to 3 | Of 150,000, seed 1, with the 3 s clients | Median host busy at 200,000/s |
|---|---|---|---|
| **Unchanged** | 134, 114, 125 | 124 | 67 to 75% |
| A loaded target of 1,400 instead of 1,100 ms | | 133 | |
| Segments under congestion | 131, 129, 155 | 150 | 75 to 80% |

Segments gain a tenth there, with a large spread, and [lost a fifth](prefetch.md#full-work-conservation-failed) on saturated hosts. Commit 8e9ea9f0 made them a setting, to compare them on the full network. There they finalized 98,400 instead of 104,500/s under overload, and raised the p99 without a region from 6.8 to 10 s (one run each), so the setting is removed.

## Two changes that are not in the product

**Chunks that are built before finality gain nothing** in the cloud model either. Credit p99 in s, on seeds 1 to 3, with the 3 s clients:

| Cloud | With them | Without |
|---|---|---|
| 100,000/s for 12 s | 2.91, 4.75, 2.90 | 2.73, 4.04, 2.82 |
| A power loss at 70,000/s for 10 s | 3.92, 3.96, 3.55 | 3.63, 4.61, 3.60 |

**Forged copies** are no backlog if each origin counts with at most the pending transactions of the replica's own clients. That passes `forged_copies_of_two_origins_are_no_backlog`.

With the deletion and that rule together, `overload_gives_steady_blocks` failed on seed 2, and `chunk_budgets_do_not_overshoot_together` failed. With the deletion, and with segments that ignore the copies, the former failed on seeds 1 and 2. Neither change
was tested alone. Both are in the commit before "Restore early chunks and the former backlog rule".

**Those two tests are marginal.** The failures are lost or replaced chunks, and any change of the runs can probably cause one. The rules that made losses rarer cost rate, so none is kept:

| Saturated, 90,000/s for 12 s, six seeds, without early chunks | Thousands/s | Chunks two blocks late in a run | Gaps of three blocks in all runs |
|---|---|---|---|
| **Unchanged** | 66.5 | 4.3 | 1 |
| A loaded target of 900 ms | 63.5 | 1.3 | 0 |
| Both targets at 950 ms, and increases of at most 10% | 62.7 | 2.2 | 0 |
| A load latency of up to 1.9 instead of 1.4 times the majority's | 63.3 | 2.5 | 2 |

A lower target that applies only after any shard's chunk was two blocks late is untried.

## Open: real nodes on saturated cores do not drain

Eight validators with two shards shared two cores, with a release build of 8e9ea9f0. They carried 6,000/s on 1.5 cores. After a halt of 30 s they used both cores, finalized 3,260/s, refused 30,600/s and had 510,000 transfers pending two minutes later (one run).
Without any halt, 10,000/s offered gave 4,200/s, while 8,000/s was carried. So overload still halves the rate where CPU time is the limit. The cause was not examined, and the expected failure in the simulator shows only a slow drain.

`halt_drains_within…` passed on its five seeds while chunks were [built on their parent's proposal](early-chunks.md). Without those it fails again, so it remains an expected failure.

**[A measured backlog](measured-backlog.md) does not fix it.** On an idle machine, eight validators shared two cores, and halted for 30 s. The figures are for 13 to 63 s after the halt, from one run each of d0606d97 and of it with those changes:

| Offered/s | CPU µs of a transfer before the halt | Finalized/s before, with them | CPU µs before, with them |
|---|---|---|---|
| 6,000 | 213 to 269 | 7,650, 6,530 | 231, 269 |
| 7,500 | 211 to 214 | 5,830, 6,050 | 286, 287 |
| 9,000 | 221 to 224 | 7,470, 3,780 | 238, 434 |

The later code may be worse here. Its three networks ran together while the host withheld 9 s of CPU time, against 0.2 s. In five of the six runs, over three quarters of the refusals were `overloaded` from the verifier, 4 to 7 for each
finalized transfer. Those have no record, so their retries have no order and no longer `Retry-After`, and the pool's limits hardly apply. Giving them both is untried. In the sixth, the shards stalled repeatedly, for an unknown cause.
