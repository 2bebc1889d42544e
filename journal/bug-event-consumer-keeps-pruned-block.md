# A Python event consumer never learned that its heights were pruned

Found by a model that tested the clients (fourth-client-1). A regression of [another fix](bug-listed-heights-called-pruned.md), which no release has.

- **Symptom.** After a pause longer than the retention and a restart of its second node, each `next` raised `history_unavailable`, although every node answered `not_retained`.
- **Cause.** The first stream kept a block that it had read earlier, which counted as a node that still lists those heights.
- **Fix.** If the other nodes answer `not_retained`, the first stream is closed, so the next call asks its node again.
- **Test.** `test_events_name_the_heights_that_were_pruned_since_one_node_listed_them`.
- **Cost.** One temporary error precedes the final one.
