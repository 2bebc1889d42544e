# References lost their repeated spaces

Found by a model that tested the status page in a browser.

**Symptom.** `INV   42` was shown with one space.

**Cause.** HTML collapses white space.

**Fix.** The style of users' text keeps it.

**Tests.** `test_statement_offers_newer_transfers_that_leave_the_balance_unchanged`.

**Cost.** None.
