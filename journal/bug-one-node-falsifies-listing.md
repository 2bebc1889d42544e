# The SDKs accepted the statements and events of lying nodes

Found by a model that tested the clients (known-11).

- **Symptom.** An omitted, invented or falsified credit, or a false closing balance, was returned without an error.
- **Cause.** The SDKs checked only the heights and the order of one node's answer.
- **First fix.** Each statement page, and each block of Python's events, is compared with a second node's. Two lying nodes
  still passed, and so did one among silent nodes.
- **Fix.** A page is completed to whole heights, and its entries must connect the account's proved balances at both ends.
  A period's heights are checked against proved timestamps. A proof is waived only if every asked node calls it `not_retained`,
  or if it is [unavailable and two nodes agree](bug-stopped-node-blocks-statements.md).
- **Open.** Errors whose amounts cancel, false counterparties, references and ids, an end without a retained state, and
  Python's events still rest on the comparison, so its code stays. No header commits to the history of one account: two
  periods with equal balances at both ends differ only in the chunks between. A proof of completeness is therefore every
  chunk of the period, which is what a replica stores. A client that reads one node among silent ones cannot tell it from a lying one.
- **Rejected.** Proving each entry by a payment look-up would exclude false terms but no omission. It costs a block and a commit
  check for each entry, and fails wherever blocks are pruned before chunks. Python's events could be proved by every chunk and its
  credit details, which needs a chunk decoder there and a route for the details. That was not built.
- **Tests.** `refuses_a_false_page_on_which_two_nodes_agree`, `refuses_a_page_whose_proof_is_withheld` and `test_statements.py`,
  where `test_two_nodes_cannot_falsify_a_reference` is expected to fail.
- **Cost.** Twice the statement requests and event streams, and 3 s for each if all other nodes are silent. A node replays up
  to two past states for each page, one at a time.
