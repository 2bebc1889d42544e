# A backup that `verify` accepted could not restart the chain

**Found by** models that tested upgrades, key rotations and flipped bits.

| Symptom | Cause | Fix |
|---|---|---|
| A backup that starts at an epoch's last block gave a restart that nobody could approve | Loading a checkpoint did not record the epoch that its block starts, and `verify` checked the block's own epoch | One function decodes checkpoints and records it. `verify` checks the epoch of the next height |
| `verify --genesis` accepted a corrupt `genesis.json`, from which `propose` failed | It never read that file | It compares the chain id |
| After the runbook's rotation, 44% of stake had no key with which to approve | The runbook deleted old keys at once, also those of removed validators | It deletes them only once the backup has the new epoch |

Letting later keys approve was rejected. Their epoch's proof is signed on the undone branch, and the restarted chain needs
the old keys to vote anyway.

**Tests.** `a_backup_that_starts_at_the_last_block_of_an_epoch_has_the_next_one` and `verify_refuses_a_backup_whose_genesis_is_damaged`.
The third changes only the procedure.
