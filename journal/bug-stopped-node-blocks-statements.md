# With a retention, one stopped node made statements fail

Found by a model that tested the clients (second-client-1). A regression of the [balance proofs](bug-one-node-falsifies-listing.md).

- **Symptom.** While any node was down, a statement that began below the retained states failed in both SDKs and on routing nodes.
- **Cause.** A balance proof was waived only for `not_retained`, which needs an answer from every node. A stopped node may have the block or state.
- **Fix.** If no available node supplies the proof, a page is accepted only if a second node has listed it too. So one lying node must
  still pass either the proof or the comparison. A proof that any asked node supplies is always checked.
- **Rejected.** Waiving the proof after a number of refusals lets one lying node pass a false page while the only archive is down.
  Proving that an account was unopened at a retained height needs a search, and helps no older account.
- **Tests.** `needs_two_replicas_for_a_page_whose_opening_block_only_a_stopped_node_may_have`,
  `accepts_a_confirmed_page_whose_proof_only_an_unavailable_node_may_have` and `test_waives_an_unavailable_proof_only_if_two_nodes_agree`.
  `refuses_a_page_whose_proof_is_withheld` now has a lone liar, a liar without confirmation, and two liars beside a retained state.
- **Cost.** The SDKs wait for the read timeout, 15 s by default, for each such proof. Two lying nodes can pass a false page while every
  node that retains the state is unavailable. With only one reachable node that lists the page, the statement still fails retryably.
- **Failed attempt.** Waiving `shard_unavailable` too let two replicas switch the proof off by sending invalid ones.
