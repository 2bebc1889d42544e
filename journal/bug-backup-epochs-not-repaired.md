# A damaged `genesis.epochs.json` stopped a backup

Found by a model that tested the backups (operator-2).

**Symptom.** Every export failed, or, with a changed signature digit, succeeded and left a file that `verify` refused.

**Cause.** The export only appended to that file, and checked it against epochs that it knew, which skips their commits.

**Fix.** The export verifies the file from the genesis alone, moves a damaged one aside, and writes it again from the
nodes' proofs.

**Tests.** `export_repairs_any_damage_to_the_epoch_proofs`.

**Cost.** One signature check for each epoch in each repair.
