# A journal hid an earlier release's payments from added rows

**Found by.** A model that tested the wallet (wallet-1).

**Symptom.** A file was refused, its old rows were removed, and the rest was paid. The whole file then paid the old rows again.

**Cause.** The check used only the rows of the first run, and the journal recorded its heights as checked for all rows.

**Fix.** Every run with unpaid rows applies [the rule for earlier payments](bug-payout-converted-reference.md) to the whole
history, whatever its journal has.

**Test.** `check_renamed_payout` in `process/upgrade.rs`, last case.

**Cost.** That of the rule.
