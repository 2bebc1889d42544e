# A Python journal counted the payment of another journal

Found by a model that tested the fixes of the clients and payouts (recheck-pay-2).

- **Symptom.** Two unfinished payouts of 0.2.0 had equal rows. After the first was finished, the second exited with 0
  for an unpaid row.
- **Cause.** The name of the continued payout depended only on the rows.
- **Fix.** The id hash of each payment also covers the journal's attempts and `--date`, so another journal finds the
  payment and refuses. A separate name was rejected: an older copy of a journal, or release 0.3.0, would not share the
  locks and could pay twice.
- **Test.** `test_journal_accepts_no_payment_of_another_journal` and `test_continues_a_journal_after_release_0_3_0`.
- **Cost.** The second journal's open rows need a new payout. A journal that 0.3.0 has continued needs
  `--accept-earlier-run`. Two journals pass for copies if their attempts and dates are equal, and otherwise with a
  probability of 2^-16.
