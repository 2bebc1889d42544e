# `restore` called a usable backup outdated

Found by a model that tested the backups (operator-3).

**Symptom.** Any restore that ended over 64 blocks behind the head exited with 1.

**Cause.** The check considered neither the other replicas nor the chunks that endorsers keep after the certified
snapshot.

**Fix.** It subtracts both from the missing heights.

**Tests.** `restore_names_only_the_heights_that_neither_endorsers_nor_nodes_keep`,
`restore_of_an_old_backup_succeeds_only_while_the_later_chunks_are_kept`.

**Cost.** None.
