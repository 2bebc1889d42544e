# One node's error decided a call

Found by models that tested the SDKs and the wallet.

- **Symptoms.** One URL with status 404 made an outage permanent. A lying node's `forbidden` confirmed a closure. A slow answer made the key of a 1-of-N account a wrong key.
  A read-only token stayed retryable.
- **Cause.** A call kept only its most specific error, and three reads replaced an error with a guess.
- **Fix.** `NodeError::Mixed` is temporary, and hides `not_retained` while another node may answer. The token's own claims decide what is outside its scope. Three nodes list closed accounts.
  `create_sender` fails if it cannot read the keys. An unknown outcome after `forbidden` from every node is not retryable.
- **Tests.** `heads.rs`, `finds_the_key_set_of_a_sender_through_a_slow_node` and `test_forbidden_submission_is_not_temporary`. The message in `call_ends_at_its_deadline_with_the_most_specific_cause` now names both nodes.
- **Cost.** While a named node is down, pruned history is a temporary error. The wallet signs nothing while the sender's shard answers no read.
- **Changed test.** `wallet_verifies_every_operation_of_its_accounts_and_reaches_no_other` expects exit status 1 instead of 3 for a sender outside the scope, because nothing is signed now.

## An omitted closure

A model that tested the known issues made the only node omit a closed account, which a payout then paid. Up to 256 accounts are now each proved
(`test_lying_node_omits_no_closure`). Longer lists still rely on one honest node of three, because a proof costs a request for each account, and a payout may have millions.
