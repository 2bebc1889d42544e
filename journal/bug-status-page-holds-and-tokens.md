# The status page misreported holds, tokens and a held chain time

Found by a model that tested the page in a browser. The tests are in `tests/test_status_page.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A settled, voided or expired hold was "Applied" with its full amount, also in `basalt status`. A release listed its legs like payments | Both showed only the transaction that created the hold | Both read the sender's open holds. For any other hold they read a debited account's statement forward from the creation to the `release` entry, and then that transaction | `test_page_and_wallet_show_the_outcome_of_a_hold` |
| A token without `monitor` gave "No answer", and marked balances as stale | A 403 of `/v1/status` counted as a failed poll | The page follows the chain without that route, as "Limited view". Only the head's age marks a result as stale | `test_page_explains_the_scope_and_the_revocation_of_a_token` |
| An expired or revoked token gave "No answer" | So did a 401 | "Token needed", with the advice to reload, which makes the browser ask | The same |
| With a held chain time, an observer's page said "Degraded", and `basalt status` `active` | Only a validator has the phase `resuming` | See below | `test_observer_and_wallet_report_paused_payments_after_a_long_halt`, `test_blocks_of_a_constant_age_show_that_the_chain_time_is_behind` |
| A co-signer saw only its held amount | An account lists only the holds that it sent | The page reads the statement backward, like `hold list` | `test_lookup_lists_a_cosigned_hold_until_it_ends` |
| Going back lost the date filter | Only the input element had it | It is in the history entry | `test_date_filter_survives_a_visit_of_a_row` |

## Cost and limits

No index leads from a hold to its end, so a look-up reads the debited account's entries between the two. On a busy account that is slow, and the wallet
reports the state `unknown` at its timeout. It does the same, as does the page, for a gap in the history and for a token that covers no debited account.
An index would change the stored format, for a rare read.

## When are payments paused?

An observer cannot know that validators hold the time. It sees blocks whose time is behind its own clock, which may be the wrong one.

- Any lag: rejected, because validators make up for 60 s without a pause.
- Agreement of the browser's clock: rejected, because payments also pause when all servers' clocks are ahead and the browser's is right.
- Chosen for the page: a steady lag of over 60 s, and no transaction in the last 5 blocks.
- Chosen for the wallet: a validator reports `resuming`, or the `Date` of every polled node is over 60 s past the verified head.

A single observer whose clock is over a minute ahead can still cause a false "Payments paused": on the page only if the chain is idle, and in the wallet if it is the only node.

The test of a constant age expected "Degraded" for a lag of 65 minutes without transactions, which was the bug. It now has both outcomes.
