# The chain did not resume from a backup below the last change

Found by a model that tested scenarios from reports about other ledgers (reports-7).

**Symptom.** After the restore and the reset of the votes, all validators stayed in `syncing_blocks`.

**Cause.** Each home had the proof of an epoch that starts in the lost blocks, and the node waited for those.

**Fix.** `unsafe-reset-votes`, with which the operator gives up those blocks, discards such proofs from the file and the
store. `restore` stores no proof above its last height.

**Tests.** `resumes_below_a_lost_change_and_refuses_the_backup_of_the_replaced_branch`.

**Cost.** None.
