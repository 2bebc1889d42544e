# A refusal's advice would have paid part of a month again

**Found by.** A model that followed a lead about unfinished Python payouts of 0.2.0, by reading.

**Symptom.** A journal with recurring references had this month's payment of one row and last month's of the others. The refusal
advised a new payout with new references, which would have included the paid row.

**Cause.** It named only the first row that was paid before `--date`.

**Fix.** It also lists the rows that were paid since, which the new payout must omit.

**Test.** `test_unfinished_month_with_recurring_references_names_its_paid_rows`.

**Cost.** None.
