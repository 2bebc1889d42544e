# A replica with a retention got no past states from a full backup

Found by a model that tested the backups (operator-6).

**Symptom.** Reads inside the retention window and below the backup's newest base stayed `not_retained`.

**Cause.** `restore` used the first base only if it lay inside the window.

**Fix.** It replays from the first base to the start of the window in memory, and copies from there.

**Tests.** `restores_every_state_and_credit_of_the_retention_window_with_few_snapshots`.

**Cost.** That replay reads the blocks and the node's chunks of the whole backup. It follows the copy of the newest
state, so an interrupted restore leaves a node that runs.
