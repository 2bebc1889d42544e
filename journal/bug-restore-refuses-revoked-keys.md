# A whole network's restore failed on a validator that a lost change had moved

- **Found by:** a model that followed the manual (procedure-3).
- **Symptom:** `snapshot restore` and `unsafe-reset-votes` refused the old machine's home, which has the only keys of the restored height.
- **Cause:** Both resolved the home's role in the latest saved epoch, before the lost change's proof was discarded.
- **Fix:** Commands for a stopped home accept revoked keys. The reset still requires that they are not revoked at the restored height, and the node that they are not at its start.
- **Test:** `restores_a_validator_whose_keys_a_lost_change_has_revoked`, seen failing.
- **Cost:** None.
