# Two concurrent runs both called a row "paid now"

**Found by.** A model that ran payouts under faults, twice.

**Symptom.** The `paid_now` counts of two runs exceeded the number of rows.

**Cause.** Two runs sign a row with equal bytes if they draw the same of 17 expiries, and then neither sees the other.

**Fix.** A lock has a random amount, so one run owns each round. A run that sends rows in another's round reports
`paid_concurrently`.

**Test.** `only_the_run_that_has_locked_a_round_calls_its_rows_paid_now`.

**Cost.** A rerun after a crash reports `paid_concurrently` too, if it continues the same round.
