# The SDKs reported heights as pruned that a node had just listed

Found by a model that tested the clients (third-client-2), after the [fix that requires a second node](bug-one-node-falsifies-listing.md).

- **Symptom.** With one honest node and one that answered `not_retained`, statements and Python's events failed with that code and its heights.
  A consumer that skips pruned heights would lose events.
- **Cause.** A call reports a final error before a temporary one, so the liar's error outranked "no second node has confirmed".
- **Fix.** While a node lists the heights, the error is the temporary `history_unavailable`, without heights, and says that a second node is missing.
- **Test.** `does_not_report_a_page_that_one_node_lists_as_pruned` and `test_heights_that_one_node_lists_are_not_reported_as_pruned`.
- **Regression.** [An event consumer never learned of pruned heights](bug-event-consumer-keeps-pruned-block.md).
- **Cost.** A node that invents a listing of pruned heights makes their error temporary, until the client drops its URL.
