# `reopen` missed issued account numbers

**Found by** a model that tested `--replaced-data` with stalled shards, stopped nodes and forks.

| Symptom | Cause | Fix |
|---|---|---|
| A stalled shard's numbers went to other keys | The counts came from chunk headers, and the retained blocks had none of that shard. A gap gave an older count | They come from the chain's state. Data whose state and later blocks leave a shard unknown is no evidence |
| The data of a node that stopped early reserved nothing | Reaching the restart's height sufficed | Data that ends over 60 s before the proposal needs `--accounts` or `--reserve`. Otherwise each shard reserves 8 numbers for each unseen block interval |
| Both branches of a fork issued one number, and `reopen` exited with 0 | It only compared counts | It finds the fork's height in the losing data, names each number that it cannot reserve, and exits with 1 |

The margin is slack, not a bound: a chunk can open thousands of accounts. Reserving that bound would take millions of
numbers for a minute. The vote records of a third of stake would prove the chain's end, but one machine rarely has them. A
proposal normally comes minutes after a halt, so the refusal is the usual case, and the operator then states the end.

**Tests.** `reopen_covers_the_numbers_that_the_blocks_of_the_old_data_lack`, and
`a_restart_after_a_fork_invalidates_the_losing_blocks_below_its_height`, whose branches now both issue a number.
