# Audit and backup

## Problem

The audit goal is 40 million accounts and 20 million transfers in about a minute on 8 cores, with
replicas 160 ms away. A backup must restore a shard although endorsers keep only its last chunks.

## Decisions

None of these was measured against its alternative.

- Up to 512 concurrent chunk requests: 51,200 chunks at 160 ms then need 16 s, overlapped with execution.
- Signatures are verified apart from execution, so that a hot shard does not serialize them.
- An empty chunk body is derived from its header instead of fetched.
- A backup is an ordinary store with a base and all later history, since a snapshot alone is soon
  older than the endorsers' chunks. A new base is computed from the backup itself, in the background.
- Readers open the backup read-only. A writable store would conflict with `--follow`, and would
  delete a corrupt snapshot from what may be the only copy.
- Export authenticates the chunks after a node's snapshot by their `previous` links, because the
  blocks of a long-stalled shard may be pruned.

## Measurements

`cargo bench -p basalt-audit`, one run each, uniform transfers, 160 ms response delay, mock nodes in
the same process, committees of 4 seats. The machine had other load (load average 19 to 56 on 32
cores). The large run was pinned to 8 cores, with
`-- --shards 64 --accounts 10000000 --blocks 200 --transfers 25000`.

| Seconds | 4 shards, 10,000 accounts, 6,000 transfers | 64 shards, 10 million accounts, 5 million transfers |
|---|---|---|
| Audit | 1.18 | 12.2 |
| Export snapshots | 0.73 | 9.0 |
| Export history | 0.85 | 5.3 |
| Verify | 0.06 | 17.8 |
| Restore one shard | 0.02 | 0.47 |
| Replace snapshots | 0.55 | 6.7 |

The large run is a quarter of the goal; the full size has not been run. Verify does the audit's work
without a network and yet was slower. The other load may explain it; it has not been profiled.
