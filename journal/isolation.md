# A validator that cannot send

In a one-way cut of the reference network, the cut region's clients had a p99 of 16.9 s, and the others 7.3 s.

Real processes reproduce it: 24 validators with 2 shards in four network namespaces, a blackhole route for what one of them sends for 20 s, and `basalt load` at 100/s with
60 ms added to the other regions' APIs. The cut validators received two or three more blocks over QUIC, and accepted transfers throughout. The load
generator repeated a transfer on the same replica after 3 s, then failed over to its neighbor, and so reached a backoff of 6 s before any working replica had the transfer
(inferred from its rules and the 11 s latencies).

| Evidence | Result |
|---|---|
| The chain records the validator as absent | It takes several blocks, and includes slow validators. Not built |
| Blocks lack its acknowledgement | A proposer decides that. Not built |
| Its connections have closed | That takes 4 to 6 s, and a halt looks the same. Not built |
| A sample of pings is unanswered | A third of stake fails some samples by ignoring them. Not built |
| **A block has the acknowledgements of a quorum but not its own, and none of those signers answers a ping** | A quorum includes running honest validators, and a halt has no block. Eight signers are pinged first, so that a proposer rarely causes hundreds of pings |

An isolated validator is not ready, and its gateway refuses submissions without routing them. The real ones were isolated 1.7 to 2.6 s after the cut.

| Credit p99, seeds in order | Before | After |
|---|---|---|
| Real processes, both builds at the same time | 11.0, 10.6, 10.8 s | 4.7, 2.8, 2.8 s |
| `basalt-sim --load region-one-way --seconds 20`, whose clients leave an isolated replica at once | 11.3, 11.6, 11.6 s | 7.9, 8.2, 8.0 s |

A cut in both directions still looks like a halt to the cut validators, and clients leave them by their heights. An SDK call that already waits for its transfer
moves to another node after four blocks, as before.

With this and the hot shard's rule of `chunk-pipelines.md`, three seeds each of `healthy`, `power-loss` and `region-loss` kept their rates and latencies. An offered
90,000/s gave 75,100-78,100 instead of 68,000-78,200/s.
