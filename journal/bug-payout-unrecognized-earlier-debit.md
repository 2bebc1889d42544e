# A named payout missed payments of the Python example of 0.2.0

**Found by.** A model that tested the wallet (wallet-8).

**Symptom.** An unchanged file paid again if a reference had a trailing space, or if the earlier run had `--allow-repeat`.

**Cause.** A trimmed reference was compared with a raw one, and only ids with the phase of 0.2.0's payouts counted.

**Fix.** Under [the rule for earlier payments](bug-payout-converted-reference.md), every debit before the upgrade counts. One
function normalizes the references of both sides.

**Test.** `check_renamed_payout` in `process/upgrade.rs`; `test_refuses_rows_that_an_unnamed_payout_has_paid` in Python.

**Cost.** That of the rule.
