# Gateway: history index, past reads and endpoint costs

All figures are from release builds on a 32-core machine shared with other builds.

## History index

Status and statements need two mappings: transaction id to execution, and account to chunks. A false
"not found" could make a wallet pay twice, so the index must also know which heights it covers.

The index is derived from the stored chunks: an open segment in memory, and sealed files of up to 256
chunks with sorted fixed-size records in checksummed pages. It needs no fsync, log or compaction,
because any gap or corruption is repaired by indexing the chunks again, and pruning deletes whole
files. An id carries its expiry, which bounds the segments to search. An embedded key-value store was
not built or measured for comparison.

Sharing verified pages among the searches of one request reduced the status of 4,096 ids on disk from
92 ms (one run) to 34-40 ms (four runs).

## Proved reads

The goal is 20,000 reads/s from a 4-core observer. Clients did not verify the proofs during the runs.

```sh
basalt localnet --dir net --validators 8 --shards 4 --accounts 400000 --observers 1 --observer-shards all
taskset -c 28-31 basalt node --home net/nodes/observer-0   # after stopping localnet's observer
basalt load --network net/network.json --rate 3000 --seconds 30 --seed 2
taskset -c 0-27 wrk -t4 -c64 -d8s --latency -s reads.lua "$OBSERVER_URL"
```

```lua
request = function()
  local id = math.random(0, 399999)
  local path = "/v1/accounts/BP%02d-%d?proof=true&min_height=1"
  return wrk.format("GET", path:format(98 - id * 100 % 97, id))
end
```

| Reads/s | p50, ms | p99, ms | Errors | Load average |
|---|---|---|---|---|
| 72,659 | 0.83 | 4.6 | 0 | 3.7 |
| 77,651 | 0.77 | 5.1 | 0 | 4.7 |
| 61,486 | 0.98 | 5.3 | 0 | 5.7 |

An observer that stores no shard, and so routes every read, was not measured.

## Endpoints

Medians of one run of `cargo bench -p basalt-gateway`, beside two other copies, at a load average of
about 7. Submissions exclude signature verification, and routing is an in-process call.

| Request | Replica, ms | Routed, ms |
|---|---|---|
| submit 1, binary | 0.04 | 0.04 |
| submit 1, JSON | 0.04 | 0.05 |
| status of 1, pending | 0.15 | 0.15 |
| status of 1, 1 block old | 0.16 | 0.23 |
| status of 1, 60 blocks old | 0.21 | 0.21 |
| status of 1, 159 blocks old | 0.22 | 0.23 |
| submit 4096, binary | 1.96 | 2.44 |
| submit 4096, JSON | 30.01 | 29.47 |
| status of 4096, pending | 1.09 | 2.18 |
| status of 4096, 1 block old | 1.09 | 7.00 |
| status of 4096, 60 blocks old | 10.50 | 14.42 |
| status of 4096, 159 blocks old | 34.54 | 44.39 |
| head | 0.05 | 0.05 |
| proved transaction, latest chunk | 0.28 | 0.20 |
| proved transaction, uncached chunk | 5.92 | 4.33 |
| proved account | 0.05 | 0.05 |
| past account, same height | 0.06 | 0.07 |
| past account, ascending heights | 23.29 | 23.71 |
| past account, descending heights | 551.80 | 675.49 |
| statement, rarely used account | 0.87 | 0.57 |
| statement, 10 of 600,000 entries | 1.43 | 1.42 |
| statement, 1,000 of 600,000 entries | 3.30 | 3.33 |
| events of a block, none | 0.30 | 0.26 |
| events of a block, 15,000 | 59.64 | 58.60 |
| 1 block | 0.19 | 0.18 |
| 160 blocks | 14.43 | 15.74 |
| empty chunk, JSON | 0.30 | 0.30 |
| chunk of 7,500, JSON | 28.63 | 26.55 |
| snapshot part | 0.30 | 0.26 |

## Past reads

The worst gap was a read below the cached past state: each one replayed up to 159 chunks from the
snapshot. The cache now also keeps a state 16 heights earlier, at up to twice the memory.

| Descending heights, on a replica | Three runs, ms |
|---|---|
| One cached state (a single sample per run) | 2,141; 2,387; 4,258 |
| Two cached states (median of 7) | 552; 865; 999 |

The versions were not run alternately for this table. A first comparison showed no gain (4,038; 2,092;
4,780 ms), because the benchmark's 2 s limit ended it after the first read. That cold read is not
faster, and it recurs every 17 heights of a descending scan.

### Replaying one subtree

Three alternating runs of `cargo bench -p basalt-gateway past` on the replica, in ms, at a load average
near 40. An uncached read replays a median of 80 chunks of 7,500 transfers.

| Design | Uncached | Descending | Ascending |
|---|---|---|---|
| Execute and hash every chunk | 1,889; 2,277; 2,050 | 701; 773; 519 | 21; 16; 23 |
| Apply recorded outcomes, hash once (3f4327a) | 1,195; 1,151; 1,613 | 574; 701; 653 | 20; 24; 29 |
| The same for one subtree (0d865b2, which removes the former) | 98; 105; 57 | 158; 192; 95 | 9; 9; 8 |

Hashing was the wrong guess: without it, the profile was page faults and copies of 625,000 accounts. A
proof needs only the account's subtree and the roots of the others. Replicas therefore store up to 32
roots per non-empty chunk, 640 bytes at this size. What remains grows with the distance from the
snapshot, at about 0.15 µs per transfer. Old snapshots are 4,096 blocks apart, so by extrapolation the
worst read at 400 transfers per chunk takes 0.25 s. Stored witnesses would avoid the replay, but at 775
bytes per transfer, so that was not built. Restored heights have no roots and replay the whole shard.

## JSON batches

4,096 transactions without signature checks, under the same conditions. Binary took 1.7 to 2.7 ms.

| Change, each on top of the previous one | Three alternating runs, ms |
|---|---|
| None | 25.8; 21.0; 28.8 |
| `const-hex` instead of `hex` | 18.1; 19.9; 26.2 |
| Error paths only after a failure, and responses written to a `Vec` | 16.0; 17.8; 18.2 |

The rest is spread over allocation and string parsing. On real nodes, which check the signatures,
`scripts/time_features.py` gave 36 and 34 ms for JSON against 33 and 20 ms for binary, so the work stopped here.

## Retryable outages

Fault runs got the final `not_retained` from a freshly synced replica while those with the history
were partitioned. That code now requires the same answer from every replica of the shard. The cost is
that pruned history stays retryable while any replica is down. Comparing the height with
`retention_blocks` was rejected, because that setting is local to each node.

## False `not_retained` for blocks

A node without a block asked the replicas of one random shard, although every validator stores blocks.
With one archive among the validators, the answer depended on the draw. The search now covers all
validators, in concurrent rounds of 1, 8, 64 and then 256: six round trips for 800. An unanswered
validator makes the error the retryable `history_unavailable`.

Asking 800 validators for each request would amplify a scan of pruned heights. A negative reply
therefore names the whole missing range, which the node remembers for 30 s, and only one search at a
time goes beyond 9 validators. A "first retained height" would not do: a node that synced from a
checkpoint has old blocks below a gap. A validator restored from a backup can be overlooked for those 30 s.
