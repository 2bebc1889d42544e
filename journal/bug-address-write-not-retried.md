# A failed write of the addresses was never retried

Found by a model that read the code.

**Symptom.** After one failed write, `addresses.json` stayed outdated until another record changed. A restarted node then
dialed old addresses.

**Cause.** `AddressBook::save_changes` cleared its flag before the write.

**Fix.** A separate flag stays set until a write succeeds, so each poll retries without updating the peers again.

**Test.** `retries_a_failed_write`.

**Cost.** One attempt and one warning a second while the write fails.
