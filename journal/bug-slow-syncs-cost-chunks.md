# With slow disks on its replicas, a shard loses half of its chunks (open)

- **Found by:** a model that tested [the fix for chunks of replaced blocks](bug-chunk-outlasts-replaced-block.md) (second-core-4). No release had it.
- **How it shows:** With 350 ms for each sync on all four replicas of a shard, real nodes omitted every second chunk, and none before. At 1.5 s the
  shard stalled, where it had kept its rate.
- **Cause:** A producer builds on the applied state, which now waits for the running write, the block and the vote record.
- **Attempt:** Reporting the block's sync before the record's gained almost nothing, and was not kept. Chunks in 20 simulated blocks, on seeds 1 to 5:

  | Sync | Without the wait | With it | With the earlier report |
  |---|---|---|---|
  | 150 ms | 20 | 20 | Not run |
  | 200 ms | 20 | 15 to 19 | 15 to 19 |
  | 300 ms | 19 to 20 | 10 to 11 | 10 to 11 |

- **Why the wait stays:** It prevents a false `credited`, and this bug only delays payments.
- **Left to try:** Apply at once, and delay only the writes of the chunk, its credit details, snapshot and index.
- **Test:** `shard_keeps_its_chunks_while_each_sync_of_its_replicas_is_slow`, expected to fail.
