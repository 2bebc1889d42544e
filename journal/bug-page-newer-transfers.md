# Equal transfers out and in gave no notice

Found by a model that tested the status page in a browser.

**Symptom.** "Show newer transfers" did not appear.

**Cause.** The page compared only the balances.

**Fix.** It also asks for one statement entry in the heights since its last check.

**Tests.** `test_statement_offers_newer_transfers_that_leave_the_balance_unchanged`.

**Cost.** One more request every 2 s for an open account.
