# A named payout paid an earlier release's rows again

**Found by.** A model that reproduced the known bugs (known-12).

**Symptom.** After the upgrade, a finished payout of 0.1.0 or 0.2.0 paid again under a name if a reference had been converted or
its payment pruned.

**Cause.** The check required an equal reference, and took missing history for history without payments.

**Fix.** One rule in both programs: an unpaid row is refused if any debit from before the upgrade has its recipient, currency and
amount, or if that history is incomplete. `--new-payments` overrides both, but not an equal reference or an outage.
[payout-names.md](payout-names.md) objects that scripts will always pass such an option. That holds, but the default is now the
safe one.

**Test.** `check_renamed_payout` in `process/upgrade.rs`; `test_refuses_rows_that_an_unnamed_payout_has_paid` and
`test_needs_only_the_history_since_the_upgrade` in Python.

**Cost.** On a chain that began before 0.3.0, a fixed salary needs `--new-payments`, and a run with unpaid rows reads the whole
statement from every replica.
