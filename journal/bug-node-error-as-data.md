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

A model that tested the known issues made the only node omit a closed account, which a payout then paid. The first fix read up to 256 accounts singly, and
left longer lists to one honest node of three. Now every account that the token reaches is proved.

| Option for long lists | Result |
|---|---|
| One read for each account | 1.8 to 3.2 s for 20,000 accounts, so it would double the time of a large payout even on one machine. It remains for chains before version 6, and for a proxy without the new route |
| **Up to 1,024 leaves of a shard under one header** | Chosen. 0.53 to 0.56 s for 100,000 accounts. Both figures are three runs of a development build, with 8 validators on four cores |
| A proof of the set of closed accounts | Needs a new commitment in the state, and so a validity rule |

The tests are `test_lying_node_omits_no_closure` and `proves_the_leaves_of_many_accounts_despite_a_replica_that_omits_one`. A leaf has balances, so a token cannot get that of another
account. Those still rest on three nodes.
