# Genesis and start-up times

Release builds on a 32-core AMD EPYC machine that other builds and tests shared (load average about
60). Each row of the first table is one run, with files in the page cache.

| Command | Small input | Time | Large input | Time |
|---|---|---|---|---|
| `testnet init`, 16 validators | 10,000 accounts | 0.11 s | 2.5 million accounts | 2.6 s |
| `testnet init`, one of 100 hosts | | | 800 validators, 64 shards, 10,000 accounts | 0.28 s |
| `genesis create`, 4 shards | 10,000 rows | 0.07 s | 4 million rows | 8.0 s |
| `observer init --archive` | 10,000 accounts | 0.04 s | 4 million accounts | 1.7 s |
| `node` until its API listens, archive | 10,000 accounts | 0.05 s | 4 million accounts | 1.1 s |
| `node` until its API listens, validator | | | one shard of 625,000 accounts | 0.22 s |
| `localnet` until blocks finalize | defaults | 2.0 s | 64 validators, 1 million accounts | 2.8 s |

Start-up was measured only at or near the genesis, not with a long history on disk.

## The worst gap: `genesis create`

A profile of the 4 million rows put the serial time in reading the file, and in building and writing
one shard at a time. The check that each key is a usable curve point already ran on all cores. Every
row had the same key, which costs the same because nothing caches that check.

| Three alternating runs | Before | After |
|---|---|---|
| Whole command, both changes | 8.9, 7.9, 8.2 s | 6.1, 5.4, 5.3 s |
| Reading alone (the file ends in an invalid row) | 3.2, 2.6, 3.1 s | 2.9, 2.7, 2.9 s |
| Peak memory | 449 MiB | 989 MiB |

- **Skipping line-ending conversion for buffers without a carriage return, and counting line feeds
  with `memchr`.** The conversion was the main thread's top symbol, so we expected 0.8 s from the
  two. The measured gain is within the noise.
- **Building shards in parallel.** By subtraction it gains about 2.5 s. It doubles peak memory here,
  because all four shards exist at once. `RAYON_NUM_THREADS` bounds that.

We did not parallelize parsing, the remaining half of the time: the command runs once per network.
