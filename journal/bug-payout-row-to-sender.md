# Python paid a row to the sender

**Found by.** A model that tested the wallet.

**Symptom.** The wallet refused the row, and the Python example paid it.

**Cause.** Only the wallet's reader had the check.

**Fix.** `Payout` refuses such a row unless it is already paid.

**Test.** `test_refuses_a_row_to_the_sender`.

**Cost.** None.
