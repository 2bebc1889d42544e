# The time of each feature through each interface

`scripts/time_features.py small` and `large` printed these medians, for 8 validators and 2 shards. The small network has
10,000 accounts, and the large one 1.25 million. Both ran at the same time on 32 AMD EPYC cores with IFMA.
An empty cell was not measured.

| Interface | Feature | Small | Large |
|---|---|---|---|
| HTTP | Submit 1 transfer, binary / JSON | 2.4 / 2.6 ms | 2.7 / 2.7 ms |
| | Submit 4,096, binary / JSON | 22 / 30 ms | 24 / 28 ms |
| | Proved account, local / routed | 0.6 / 1.1 ms | 0.4 / 0.9 ms |
| | Account at a past height, uncached / cached | 2.0 / 0.5 ms | 40 / 0.4 ms |
| | Statement page of 10 / 1,000 entries | 1.0 / 3.7 ms | 0.9 / 4.0 ms |
| | Chunk as JSON | 1.0 ms | 9.7 ms |
| SDKs | Proved account, Rust / Python | 0.3 / 1.9 ms | 0.5 / 2.4 ms |
| | First read in Rust, which passes a read barrier | 56 ms | 58 ms |
| | A new client's first transfer, Rust / Python | 0.51 / 0.55 s | 0.49 / 0.49 s |
| | 4,096 transfers, until proved, Rust / Python | 1.1 / 1.0 s | 0.2 / 1.1 s |
| | 20 payments in Rust, each spending the previous credit | 20.0 s | 20.0 s |
| | Proved payment by its id, Python | 2.0 ms | 3.7 ms |
| | Sign, open and prove 50,000 accounts, Python | 9.7 s | 12.4 s |
| | Replay 50,000 events, Python | 0.9 s | 1.7 s |
| CLI | `transfer` | 0.80 s | |
| | `balance` / `statement` | 0.08 / 0.10 s | |
| | `payout` of 4 rows | 2.0 s | |
| | `genesis create` / `testnet init` | 0.06 / 0.11 s | 3.1 / 0.7 s |
| | `audit` | 1.2 s | |
| | `snapshot export` / `verify` / `restore` | 0.43 / 1.2 / 0.19 s | |
| Node | First start | 1.1 s | 1.3 s |
| | Restart / sync from an empty disk | 1.7 / 1.4 s | |

## Pages of history

Serving and verifying a page of 1,000 entries takes up to 9 ms if they are in 4 chunks, 21 ms in 200, and 60 ms in 1,000, from the page cache. With ten runnable threads for each core, the
last took up to 188 ms (`cargo bench -p basalt-gateway --bench past_balances`, on the same machine under other load). A credit from another shard takes 33 bytes for each transfer of its batch,
so with batches of 1,560 a page ends after 81 entries.

A client verifies a page of 1,000 credits at 1,000 heights in 8.4 ms, and 620,000 events a second
(`cargo test -p basalt-verify --bench history`, the dev profile on the same machine under other load).
