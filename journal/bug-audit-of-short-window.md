# `audit --node` failed if the retention window had no checkpoint

Found by a model that tested the backups (operator-13).

**Symptom.** A complete node with a short retention failed with `no valid snapshot precedes that height`.

**Cause.** The audit started at the last checkpoint before the window, whose state was pruned.

**Fix.** It starts at the first height of the window.

**Tests.** `audits_a_node_whose_retention_window_has_no_checkpoint`.

**Cost.** None.
