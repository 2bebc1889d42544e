# No backup could be created from nodes of 0.1.0

Found by a model that tested the upgrade (operator-12).

**Symptom.** The export failed with ``missing field `payments` ``.

**Cause.** Those nodes list snapshots without a payment set.

**Fix.** The field defaults to the empty set.

**Tests.** `creates_a_backup_from_nodes_that_list_no_payment_sets`.

**Cost.** None.
