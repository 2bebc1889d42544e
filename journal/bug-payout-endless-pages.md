# One replica could keep a Python payout reading for ever

**Found by.** The model that fixed [the omitted debits](bug-payout-omitted-debit.md), from reading.

**Symptom.** A replica that returns empty pages with ever lower cursors stopped the run, although the others had answered.

**Cause.** The run waited for every replica, and only each page had a deadline.

**Fix.** In both programs, once half of the replicas have finished, the others get four times that time and 15 s. A
replica that exceeds it counts as silent.

**Test.** `test_replica_with_endless_pages_only_delays_a_run`.

**Cost.** None.
