# A complete journal hid a removed row

**Found by.** A model that reproduced the known bugs (known-4, row 26).

**Symptom.** Another machine paid an added row. A rerun without that row exited with 0.

**Cause.** A run whose journal had every row did not read the statement.

**Fix.** Every run reads the statement since its journal's checked height.

**Test.** `complete_journal_does_not_replace_the_chain`.

**Cost.** A rerun of a finished payout needs that history, and appends one line to its journal.
