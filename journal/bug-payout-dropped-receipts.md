# Python reported paid and declined rows as `not_sent`

**Found by.** A model that tested the wallet (wallet-7).

**Symptom.** When the id window ended during a batch with a decline, 55 of 60 paid rows were printed as `not_sent`.

**Cause.** The first error of a batch dropped the receipts after it, and a decline ended the run without another look at the
statement.

**Fix.** All receipts are kept, and both programs read the statement again before they report an unpaid row.

**Test.** `test_keeps_the_outcomes_that_follow_an_expired_row`.

**Cost.** One more read after a decline.
