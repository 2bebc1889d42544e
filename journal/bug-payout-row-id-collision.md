# An order with another id passed for a paid one

**Found by.** A model that reproduced the known bugs (known-4, row 14).

**Symptom.** `ORD-441` replaced the paid `ORD-205`, and was reported as already paid.

**Cause.** A payment id had only 16 bits of the row's id.

**Fix.** If every row has an id, its position is 23 further bits of that hash. The top bit of the position marks this, and the
lock's digest covers it. Release 0.3.0 still matches these payments by the 16 bits, and the payouts that it began keep sorted
positions. For those, two ids in 65,536 give the same transactions and the same journal, so no rule can refuse only the replaced id.
A run therefore refuses them all, until `--accept-earlier-run` states that the ids are unchanged.

**Rejected.** Storing the ids in the journal, since a run without one must reach the same verdict.

**Test.** `refuses_a_paid_row_that_another_order_has_replaced`, `test_payment_of_release_0_3_0_matches_no_row_with_another_id`, and four shared vectors.

**Cost.** Two rows with an equal 39-bit hash take two rounds. A run of 0.3.0 refuses an unfinished round with hashed positions.
A payout with ids that 0.3.0 began needs the option in each run.
