# On slow links, a Python payout's signatures expired during its check for a restore

Found by a model that tested the fixes (fourth-listing-2), as a regression of [that check](bug-payout-across-restore.md).

- **Symptom.** At a round trip of 2 s or more, a run could pay nothing.
- **Cause.** It signed first, and then downloaded every recorded block in turn.
- **Fix.** It also checks before it signs, as the wallet does, and both programs download [two blocks](bug-branch-check-saturates-link.md) at once.
- **Test.** `test_checks_its_blocks_concurrently_and_before_it_signs`.
- **Cost.** With 16 blocks at once and a round trip of 2 s, one row took 71 s in the wallet and 79 s in Python, against 51 s and 65 s without any check (one run each).
