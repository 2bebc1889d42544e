# Refused reruns did not advance the journal

**Found by.** A model that tested the wallet (wallet-13).

**Symptom.** A payout that waited for funds later needed history from its first run, although it was rerun every 3 s.

**Cause.** Only sending saved the checked height.

**Fix.** A run saves it after reading the statement, if the journal has the payout.

**Test.** `refused_run_advances_its_journal`.

**Cost.** One journal line for each run.
