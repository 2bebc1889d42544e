# Same-block credits in the API, the SDKs and the tools

A block holds only the form of a chunk that took effect, so no consumer needs to know about a fallback. Three
assumptions did change.

| Assumption | Where | Change |
|---|---|---|
| A credit is above its debit | The gateway's search, the load model, the checker | The search starts at the debit's height. It reads only the node's own headers, so `credited` costs no further request |
| Credits precede a chunk's transactions | Statements, events, both models | Same-block credits follow them. Their cursor indexes start at `3 * 2^30`, so stored cursors keep their meaning |
| A credit of this height can fund a transfer | The load model | It would have reported correct declines and missed overdrafts |

The history index stores net changes, and the audit and the restore record a block's batches before they look at its
credits. Those needed only tests. The verifiers needed no new rule either: a header that fell back hashes to no summary.

## Latency of a new client

Release build, 16 validators and 4 shards on a shared 32-core machine. Each median has 41 samples at random phases of the
block. Back-to-back calls start just after a block and always take 1.0 s, which hides the real figure.

| Run | `basalt transfer` | Rust | Python | Chain of 20 payments |
|---|---|---|---|---|
| Load average 15 to 50 | 0.50 s | 0.46 s | 0.58 s | 20.0 s |
| Load average up to 94 | 0.64 s | 0.52 s | 0.67 s | 20.1 s |

The floor is the mean wait of 0.5 s for the next chunk. The fastest `basalt transfer` took 83 ms.

## Periods of statements

| Source of opening and closing balances | Assessment |
|---|---|
| The first and the last entry | Not built: a period or a currency without entries has no balance |
| Proved reads at past heights | Not built: each needs a snapshot and a replay, and the genesis has no block |
| The index's net changes, subtracted from the current state | Built. Pages already do this, also across nodes with different ranges. It trusts one replica, as the entries do |

A time becomes a height by binary search over blocks. Timestamps are at least one interval apart, which bounds the search
from below, so a recent date needs no old block. The wallet's dates are in UTC, like those of payouts.
