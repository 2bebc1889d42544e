# What the fixes of 0.6.0 cost on one machine

Three alternating runs of `scripts/benchmark --accounts 1000000 --set network.transport=quic --seconds 60 --seed 1` for each commit, on an idle machine with 32 cores. Every audit passed.

| Options | Commit | Finalized/s | p50 ms | p99 ms | CPU s |
|---|---|---|---|---|---|
| `--rate 30000` | c95a8176 | 30,011 each | 884, 857, 866 | 1,380, 1,352, 1,359 | 1,183, 1,110, 1,131 |
| | c65222a2 | 30,011 each | 866, 872, 868 | 1,360, 1,369, 1,363 | 1,138, 1,148, 1,148 |
| `--workload wallet-mix --rate 45000` | c95a8176 | 44,999 each | 1,165, 1,125, 1,088 | 2,077, 1,648, 1,604 | 1,894, 1,855, 1,809 |
| | 427397b9 | 39,421, 44,999, 44,999 | 1,196, 1,199, 1,233 | 13,328, 1,791, 1,974 | 1,938, 1,908, 1,924 |

Plain transfers show no cost. The mix has a median p50 that is 7% higher, and takes 3.7% more CPU time.

**[Explained later](bug-one-late-chunk-starves-its-shard.md):** one run of the mix had 187,084 retryable refusals, four declined settlements and a largest witness of 4.07 MB, against 1.4 to 1.9 MB, although every chunk was included.
No single change was isolated. The mempool's new limits are the first suspect, and the load generator differs between the commits too.
