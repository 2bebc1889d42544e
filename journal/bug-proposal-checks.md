# A proposal skipped its check, or passed for another

Found by three models, which tested the wallet, the ledger's operations and the clients.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After an outage of 20 s, `submit` paid a closed account | The wallet took an error for "none is closed" | The check is in `Client::submit_proposal`, before each attempt, and its failure sends nothing | `proposal_pays_only_after_a_check_of_its_recipients` |
| A hold for a closed recipient executed | A hold has no credits | Its legs count | The same |
| In an added currency, an outage gave exit status 1 | The error of the currency's look-up was not classified | It is unknown, also in the SDKs | The same |
| The second of two equal proposals exited with 0 and paid nothing | Within one block, their files were equal | `valid_until_ms` is lowered by under 1% and under 10 minutes | `consecutive_proposals_have_distinct_lifetimes_near_the_requested_one` |

One process never repeats that offset within its range. Two processes collide once in 600,000 for the default lifetime, and once in 36,000 for an hour. A field in the file would not help, because the executed transaction lacks it.

**Cost.** One more read for each recipient. The SDKs now refuse a closed recipient too.
