# With a retention, one stopped node made statements fail

Found by a model that tested the clients (second-client-1). A regression of the [balance proofs](bug-one-node-falsifies-listing.md).

- **Symptom.** While any node was down, a statement that began below the retained states failed in both SDKs and on routing nodes.
- **Cause.** A balance proof was waived only for `not_retained`, which needs an answer from every node. A stopped node may have the block or state.
- **Fix.** If no available node supplies the proof, the [comparison](bug-one-node-falsifies-listing.md) replaces it. A proof that any
  asked node supplies is always checked. A client with one URL [waives none](bug-only-node-withholds-balance-proof.md), and nobody waives
  that of the current state.
- **Paused nodes** (sdk-1, by a model that tested the SDKs). The SDKs first retried each such proof for 15 s, and the nodes [waited for a paused replica](bug-silent-replica-delays-old-unused-ids.md)
  beyond the SDKs' request timeout, so no answer named the missing history. Each node is now asked once.
- **Rejected.** Waiving the proof after a number of refusals lets one lying node pass a false page while the only archive is down.
  A routing node also proves that an account was unopened at a later, retained height, but that helps no older account.
- **Tests.** `needs_two_replicas_for_a_page_whose_opening_block_only_a_stopped_node_may_have`,
  `accepts_a_confirmed_page_whose_proof_only_an_unavailable_node_may_have` and `test_asks_each_node_once_for_an_unavailable_proof`.
  `refuses_a_page_whose_proof_is_withheld` has lone liars, pairs of liars, a liar without confirmation, and two liars beside a retained state.
- **Cost.** A paused node in the client's list delays each such proof by 5 s. Two lying nodes can pass a false page while every node
  that retains the state is unavailable. No rule can refuse that and keep this fix: their answers equal those of two honest nodes
  on a chain where the account has other entries. They could also pass by answering `not_retained`.
- **Failed attempt.** Waiving `shard_unavailable` too let two replicas switch the proof off by sending invalid ones.
