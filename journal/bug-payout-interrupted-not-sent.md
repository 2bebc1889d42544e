# An interrupted run reported `not_sent` for rows that another run had paid

**Found by.** A model that tested the wallet (wallet-12).

**Symptom.** A run that lost its node after the lock wrote `not_sent` and exited with 1.

**Cause.** Every row without an outcome was `not_sent`, whatever the age of the statement.

**Fix.** After an error such rows are `unknown`, with exit status 3. A refusal before the first row writes no results.

**Test.** `interrupted_run_does_not_call_rows_unsent`.

**Cost.** None.
