# A payout's check for a restore gives up after a few silent nodes (open)

- **Found by:** a model that tested the last fix of payouts (fourth-hedge-1), as a regression of [the longer hedge delay](bug-branch-check-saturates-link.md).
- **Symptom:** A proxy silenced the next three nodes of ten that the wallet asked (five for Python), and the payout exited with 1. No row was paid twice. Six random silent nodes never caused it.
- **Cause:** The check asks a further node every 5 s, and its timeout is 15 s.
- **Not fixed:** No fix was tried. A longer timeout would pass more nodes, but also delay every run that stops in an outage. The longer delay stays, because the bug that it fixed failed every run on a narrow link.
- **Lead (from reading the code):** An interrupted run keeps its outcomes if the check times out. After a restore, its results could then say `credited` for an undone row, with a nonzero exit status.
- **Test:** `test_check_of_the_branch_passes_a_silent_node_within_its_timeout` is expected to fail.
