# Replicas that omitted a debit made a payout pay again

**Found by.** A model that reproduced the known bugs (known-2).

**Symptom.** Two of three replicas outvoted the one that listed the debit. One lying node sufficed if the other was unreachable.

**Cause.** The wallet took the majority's list, and both programs ignored a minority that failed.

**Fix.** Each payment id that any replica lists is looked up with a proof. The list is complete only if every replica has
answered. Otherwise the payout's locks prove its payments: a window without a lock has none, and a lock with the file's digest
gives every id of its round.

**Rejected.** Requiring every replica without the proof lets one crash stop all payouts. Using the proof in every run makes a node
replay a past payment set for each hour of the chain's age.

**Test.** `replicas_that_omit_debits_or_fail_cause_no_second_payment`; `test_one_node_cannot_show_that_rows_are_unpaid` in Python.

**Cost.** A silent replica delays a run by 5 to 10 s. It blocks the run if the unchecked history exceeds 1,024 id windows, or has
an unfinished round of another file. `Client::confirm_statement` now requires success on every replica and returns no value. If
all queried replicas lie, a rerun without its journal still pays again.
