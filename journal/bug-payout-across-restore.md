# A payout that ran across a restore skipped rows, or paid them twice

**Found by.** A model that followed a lead on real processes (fourth-payout-1).

**Symptom.** Both programs exited with 0 for a row that the restore had undone, and the wallet's journal then confirmed it in every
rerun. A run that had locked its round before the restore sent its rows without a lock, so a rerun in the next id window paid them again.

**Cause.** A client only requires rising heights. Once the continued chain had passed them, a run combined proofs of both branches.

**Fix.** The verifier records each block that becomes its highest, unless the next one names it as its parent. A payout checks that the
chain still has these before each submission, journal record and report. After an interruption it keeps its outcomes only if that
check passes or no node answers. A run also sends a window's first lock if only a later one is used.

**Failed attempts.** One check before all retries of a submission: Python's retries outlasted a restore of 15 s, and sent the rows.

**Test.** `run_that_is_paused_across_a_restore_reports_no_undone_payment`; in Python
`test_run_sends_no_row_and_reports_no_payment_after_a_restore`, and for both programs
`test_sends_the_first_lock_although_a_later_one_has_survived_a_restore`.

**Cost.** About one block download for each submission and each block that a run waits. A run stops if it is paused until
those blocks are pruned.

## Open: rows in flight

A proxy that delivered a batch from before the restore still made a later rerun pay twice, in both programs. A process that is
paused between its check and its request can do the same. The continued chain must be below the batch's expiry, at most 48 blocks
after its signing, and in the same id window. `test_row_in_flight_across_a_restore_is_not_paid_again` shows it.

A signature names the chain id and an expiry height, which both branches share, so no client can withdraw it.

| Remedy | Why it fails |
|---|---|
| Send the lock again, with the rows or after the check has failed | Another run may have paid the row on the continued chain under another round's id |
| Look up every row's id in each window without a lock | The same, and it multiplies the look-ups of every new payout by its row count |
| Sign a recent block's hash | It needs a new transaction format, which every program would have to adopt |
