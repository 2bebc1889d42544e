# An event stream waited for the blocks of a whole page

Found by a model that tested the clients, as a lead. The same mistake as [in statements](bug-routed-page-refetches-blocks.md).

- **Symptom.** A node that had pruned its blocks sooner than its chunks sent no event until peers had supplied up to 128 blocks, one at a time. With replies of
  400 ms that took over 45 s, and the Python SDK gives a stream 5 s and a block interval.
- **Cause.** Only statements fetched timestamps concurrently and ended the page after 2 s.
- **Fix.** Streams use the same function.
- **Test.** `stream_delivers_events_before_all_their_slow_blocks_have_arrived` in the gateway's `api` tests.
- **Cost.** None.
