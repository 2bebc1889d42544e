# The SDKs accepted the statements and events of lying nodes

Found by a model that tested the clients (known-11).

- **Symptom.** An omitted, invented or falsified credit, or a false closing balance, was returned without an error.
- **Cause.** The SDKs checked only the heights and the order of one node's answer.
- **First fix.** Each statement page, and each block of Python's events, is compared with a second node's. Two lying nodes
  still passed, and so did one among silent nodes.
- **Fix.** A page is completed to whole heights, and its entries must connect the account's proved balances at both ends.
  A period's heights are checked against proved timestamps. A proof is waived if [no available node has it](bug-stopped-node-blocks-statements.md).
- **Last fix.** One node still passed if no other answered within 3 s. Silence now confirms nothing: a client with several URLs
  needs two equal listings, and fails as unavailable otherwise. `not_retained` from the others confirms nothing either, because they
  would have routed the request to a node that has the heights. Python's background search for a second stream is gone.
- **Open.** Two nodes that agree, or a client's only node, can falsify what has no proof: errors whose amounts cancel, counterparties,
  references and ids, and Python's events. Two nodes can also falsify [an end without a retained state](bug-only-node-withholds-balance-proof.md). No header commits to the history of one account: two
  periods with equal balances at both ends differ only in the chunks between. A proof of completeness is therefore every
  chunk of the period, which is what a replica stores. A shorter one needs a history hash in each account, which is a new state
  format, and would cover no earlier height.
- **Rejected.** Proving each entry by a payment look-up would exclude false terms but no omission. It costs a block and a commit
  check for each entry, and fails wherever blocks are pruned before chunks. Python's events could be proved by every chunk and its
  credit details, which needs a chunk decoder there and a route for the details. That was not built.
- **Tests.** `refuses_a_false_page_on_which_two_nodes_agree`, `refuses_a_page_that_no_second_node_lists`,
  `test_one_node_cannot_falsify_a_listing_that_no_other_node_serves` and `test_statements.py`,
  where `test_two_nodes_cannot_falsify_a_reference` is expected to fail.
- **Cost.** Twice the statement requests and event streams, and no listing while only one of several nodes answers. A node replays up
  to two past states for each page, one at a time.
