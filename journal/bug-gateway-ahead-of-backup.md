# A gateway that was ahead of the backup kept a restored chain halted

Found by a model that tested the backups (tools-6).

**Symptom.** All validators stayed in `syncing_blocks`, and the export from the gateway that the runbook advised failed.

**Cause.** No validator votes while a peer proves a higher block, and no procedure covered observers. Blocks without
their chunks cannot be continued.

**Fix.** "Restoring a whole network" in docs/history.md has the operator give up those blocks, by deleting the data of
such observers. Ignoring the gateway automatically was rejected: that rule is what keeps a rolled-back majority from
replacing final blocks, and the gateway would later halt every node with its conflicting commit.

**Tests.** `resumes_below_a_lost_change_and_refuses_the_backup_of_the_replaced_branch` follows the procedure.

**Cost.** One step for the operator.
