# A client's only node could falsify a statement's balances

Found by a model that tested the clients (third-client-3).

- **Symptom.** With one URL, a node that called every state `not_retained` and raised a page's balances gave a false closing balance, although nothing was pruned.
  Two nodes could do the same to a client with several URLs, and two replicas to a routing node.
- **Cause.** The SDKs and routing nodes waived the proof of any state that no node served, and relied on the comparison, which one URL lacks.
- **Fix.** Nobody waives the proof of the current state. A client with one URL waives no state or block at all. It searches for the first state that the
  node proves, lists a descending statement down to there, and then fails with the heights below. If the account is unopened in that state, its earlier
  balances are zero. Payouts keep the waiver of past states, because they count the entries of every replica.
- **Rejected.** Connecting a pruned state through the entries to a proved later one shows nothing: a node that omits an entry shifts the earlier balances to match.
- **Open.** Two nodes that agree, or the only node with some heights behind a routing node, can withhold a past state and falsify that end.
- **Failed attempt.** A routing node that needed both proofs from such an only node refused the lying archive. It also refused an honest replica that had pruned
  later than the others, since chunks outlast states: a whole statement then ended with `history_unavailable` instead of naming the pruned heights.
  The two give equal answers, and a payout needs those heights named.
- **Tests.** `refuses_a_page_whose_proof_is_withheld` and the `only_node_*` tests in both SDKs, and `replicas_cannot_falsify_the_current_balance_by_withholding_its_proof`
  in the gateway's `api` tests. `only_archive_cannot_omit_an_entry_by_withholding_its_states` is expected to fail.
- **Cost.** With one URL, the chunks that a node keeps below its oldest state are unreadable, and finding that state takes one read for each doubling of the
  heights above it. A whole statement on a pruned network then fails twice, each time with a later `from_height`.
