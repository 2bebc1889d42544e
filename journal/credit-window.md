# 10,000 credits a second into one shard

A shard accepted 4,096 distinct credits per block, and 2,048 from one source, however idle the network was. Those limits
made the 10-block bound hold: two chunks must be able to drain an inbox, and their witnesses must fit 8 MiB in the worst case.

| Option | Result |
|---|---|
| Raise both limits to 12,288 | The worst mandatory witness grows to about 12.6 MB (calculated) |
| Grant more only for same-block credits | A fallback would overflow the inbox |
| Grant a whole inbox of 12,288 at once | Half the rate whenever batches miss their block |
| Let mandatory credits exceed the witness limit | Relays and messages would need a second limit |
| Cap mandatory credits at `M + max_batch_credits / 2`, and the batches of an inbox at 11 per shard | Kept. The first chunk leaves at most that many credits, and the second must apply them all |

With fixed limits of 12,288, a flooded shard on slow links would be forced into witnesses three times as large as before. So each
chunk declares a window, in the unused element of `credit_demands`, from its byte budget.

The first version passed the test of the grants and still stayed at 4,096 credits per block on real processes. The byte budget is
limited by the relay allowance, which counted only credits in the inbox, and same-block credits kept that empty.

Measured with a development build on a busy 32-core machine: 8 validators, 4 shards of 100,000 accounts, and 10,000 transfers/s to
distinct accounts of one shard for 30 s. One run each.

| Senders | Finalized/s before that fix | After | Blocks until the full rate | Credit p99, whole run | p99 of single seconds after 15 s, sampled |
|---|---|---|---|---|---|
| One account | 4,644 | 10,000 | 4 | 3.39 s | 1.2 to 1.7 s |
| All other shards | 4,420 | 10,000 | 4 | 2.18 s | 1.4 to 1.7 s |

A batch is still indivisible. A network that can certify a source's chunk with 12,288 credits, but never the destination's
larger one, would stall that shard. The window makes this unlikely, because the destination has offered to take them.
