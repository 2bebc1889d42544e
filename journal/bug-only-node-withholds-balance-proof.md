# A client's only node can falsify a statement's current balance (open)

Found by a model that tested the clients (third-client-3).

- **Symptom.** With one URL, a node that called every state `not_retained` and raised a page's balances gave a false closing balance, although nothing was pruned.
- **Cause.** The SDKs waive the proof of a state that no node serves, at any height, and then rely on the comparison, which one URL lacks.
- **Not fixed.** The SDKs could require the proof at a period's end that is the page's own height. That was not attempted, for lack of time to test it:
  Python's mock nodes for listings serve no states. It would also protect only that end, because a client cannot tell whether an older state is pruned.
  The README and docs/clients.md now state the whole limit.
- **Test.** `test_only_node_cannot_falsify_a_balance_whose_proof_it_withholds`, which is expected to fail.
