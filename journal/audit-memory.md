# The memory of the audit

## Problem

The audit held every shard's state, which is 39 GB for 200 million accounts (calculated), against a target of 8 GB. `snapshot verify`, `recovery propose` and `join` share that code.
The trial balance and an export held one shard for each core. `restore` and `import` hold the shards of one home, which its node needs anyway, so they are unchanged.

## Options

| Design | Verdict |
|---|---|
| **Passes over groups of shards. The first also follows all credits** | Built. Batches derive from a chunk's body without a state, so the credit checks are the same code at the same heights. The supply needs only each shard's sums |
| Each pass follows its own credits, and a hash of the multiset compares the groups | Reads each chunk once instead of twice. But divided batches and the delay bound need the batch itself, and a failure would name no batch |
| States on disk | One pass, but a second implementation of the state, and a random read for each transfer |
| Fixed groups from the base's sizes | An audit from the genesis would miss all growth. Instead, the first pass records each shard's peak from the blocks, and leaves a shard to a later pass when the budget is exceeded |

A later pass must end at the first one's block hash. Most tests of the audit and the trial balance now run twice, with one shard at a time and with all, and compare the results.

## What failed

The budget alone left most of the memory in place. glibc keeps a freed state in the arena of the thread that built it, and the next shard is built on another thread.
`MALLOC_ARENA_MAX=1` showed that. `malloc_trim` after each shard or pass removes most of it, without one lock for all threads.

## Measurements

Peak resident MiB, with CPU seconds in parentheses. One run each of a development build, on 32 cores with a load average of 200 to 490, so wall times are omitted.

64 shards, 6.25 million accounts, 67,000 to 80,000 transfers and 330 heights. The budget is 128 MiB: both it and the accounts are 1/32 of the target's.

| Command | Before | Budget alone | With one arena | Budget and `malloc_trim` |
|---|---|---|---|---|
| `audit` | 1,391 (16, for 370 heights) | 547 (33, for 379) | 226 (37, for 487) | 377 (57, for 794) |
| `snapshot verify` | 1,234 (16) | 516 (25) | 178 (23) | 277 (22) |
| `snapshot export` | 1,047 (10) | 725 (9) | 95 (10) | 186 (9) |
| `trial-balance` | 897 (8) | 266 (8) | | 146 (9) |

The trial balances before and after were equal byte for byte. With the default budget this ledger needs one pass: three alternating runs of `verify` took 17.1, 16.1 and 15.7 CPU seconds before, and 17.0, 16.7 and 15.4 after.

4 shards of the target's size, 3.1 million accounts each, without transfers. The budget of 640 MiB holds one.

| Command | Before | After |
|---|---|---|
| `audit` | 2,395 (8) | 716 (8) |
| `snapshot verify` | 2,322 (8) | 601 (8) |
| `snapshot export` | 3,296 (15) | 706 (15) |
| `trial-balance` | 2,817 (13) | 835 (11) |

## At 200 million accounts (calculated)

The default budget holds 6 of 64 shards, or 4 with an hour of ids at 100,000 transfers/s, which gives 11 or 16 passes. The audit needs 4.3 GB of states, a fifth more while they load, about 1 GB
for 3,000 chunks of 1,560 transfers, and 0.3 GB for blocks and arenas: **about 6.5 GB.** The trial balance holds 2 or 3 shards, about 3 GB.

## Costs

- Each further pass fetches every block and verifies its commit again. Chunks outside the first group are fetched twice.
- A pass executes on as many cores as it has shards. Signatures still use all cores.
- The source must keep its first heights until the last pass starts. Beside an export with a short retention, `verify` starts again up to four times and then fails; a larger budget avoids that.
- The buffered chunks are limited by number, not by bytes. 3,000 chunks of the maximum size would be 12 GB.
