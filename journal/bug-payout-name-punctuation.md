# A name with other punctuation paid every row again

Found by a model that tested the operator's tools.

**Symptom.** `salaries_2027-01` after `salaries-2027-01` paid twice. **Cause.** The folded name, from which the ids follow, keeps punctuation.

| Option | Assessment |
|---|---|
| Fold punctuation too | Changes the ids of every existing payout, which would then pay again |
| Compare the names in the journal | Fails on another machine, and in Python |
| Try other spellings against the sender's locks | Finds the locks of every release, but not `pay-roll` from `payroll`. Kept for five separators |
| Put a hash of the name without punctuation into the lock's amount, which was random | Chosen. A run reads all locks anyway, and 0.5.0 accepts any amount |

Numbers of one digit are padded first, which answers the [earlier objection](payout-names.md#other-spellings-of-a-name) that `2027-1-11` would refuse `2027-11-1`. The earlier lock wins, and a payout with any payment is never refused, so two that 0.5.0 has run both continue.

**Tests.** `recognizes_the_lock_of_a_name_with_other_punctuation` and `refuses_a_similar_name_and_reports_paid_rows_without_a_usable_key`.

The boundary between numbers was [restored later](bug-overstrict-wallet-checks.md).

**Cost.** `batch-12-34` now refuses `batch-1234`. Any other name is refused with a probability of 2^-38 for each earlier payout.
