# Fixed timeouts waited for blocks

**Found by.** A model that checked the promises with 132 validators and 3 s blocks.

**How it showed.** About half of the validators' reads without `min_height` failed with `node_behind`, as did `change propose`.

**Cause.** The gateway waits 8 s for a read barrier and the SDKs 5 s for a request, but the barrier's timing grew with
the block interval. Above 100 validators it waited for up to 3 blocks, and any node waited a fifth of an interval between
two queries, or 12 s with the longest one. An event stream also ended if no block came for 30 s.

**Fix.** The intervals between queries are at most those of 1 s blocks, and with longer blocks a validator queries a
quorum once a read has waited for 3 s. Longer timeouts would have been needed in every client, and would have made a
read take minutes. A stream waits for at least 10 block intervals.

A model that tested the fixes later pointed out that a lost query was still repeated only after half a block interval, while every read
of that node waited. It is now repeated as with 1 s blocks.

**Test.** `barrier_is_not_slower_with_a_longer_block_interval` and `barrier_repeats_a_lost_query_as_soon_with_a_longer_block_interval` in the simulator, and
`keeps_a_stream_open_between_two_blocks` in the gateway's `api` tests.

**Cost.** With blocks of over 1 s, a validator of a large network that serves such reads sends a query to every
validator about every 3 s. Nothing changes in the barrier for shorter blocks.
