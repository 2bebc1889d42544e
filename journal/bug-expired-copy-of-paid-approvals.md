# A look-up said `expired` for approvals that had paid

Found by a model that tested the known limits.

- **Symptom.** Two approvers submitted one proposal with different expiry heights. The loser's id read `expired`, and the advice named a payment id that a proposal lacks.
- **Cause.** The look-up decided by the id's expiry height alone.
- **Wrong guess.** A review called this unfixable, because an id does not identify its proposal. The other direction works: an executed transaction gives its id under any expiry height.
- **Fix.** If the sender has ever used a sequence number, the single look-up searches its records within `max_expiry_blocks` of the expiry. A copy, or over 4,000 events, gives the error `expired` with the disposition `unknown`, as a submission has. The wallet's and the status page's advice covers proposals.
- **Test.** `no_submitter_of_executed_approvals_gets_the_state_expired`.
- **Cost.** One account read for each look-up of an expired id, and up to four pages for such senders.
- **Limit.** A copy that executes later or was submitted much earlier is not found, and the batch look-up does not search: it would need a read for each sender. `expired` is true of those signed bytes. A mark in the id would settle it, but changes every SDK's ids.
