# Three tests raced with their nodes

CI found them on a machine with a load average near 400. No assertion has changed.

| Test | Cause | Change |
|---|---|---|
| `test_observer_and_wallet_report_paused_payments_after_a_long_halt` | It restarted nodes before the killed ones had released `node.pid` | It waits for that lock |
| `submits_a_proposal_under_the_current_keys_and_closures` | After an activation, the harness got the head of a node that was still in the previous epoch | It asks again, as for any lower head |
| TypeScript's `reaches only the accounts of its token, over TLS` | The settler's gateway lacked the hold's block, and answered `forbidden` | It waits for that height |

The last one is also a weakness of the product: a gateway that lags says `forbidden` for a transaction that it would show a moment later. The SDKs report a retryable unknown outcome.
