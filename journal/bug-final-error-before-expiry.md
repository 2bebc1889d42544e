# A final `not_retained` for a transaction that then executes

**Found by** a model that tested history across the recovery of a shard.

**Symptom.** After all replicas had lost a shard's files, the look-up of a new transfer got 410 `not_retained` at once, and `credited` two seconds later.

**Cause.** The search for an id covers its whole validity window. Any gap in that gave `not_retained`, which is final and ends a `wait`, although a later block could still execute the transaction.

**Fix.** Until the head reaches `expiry_height`, `get_execution` gives the retryable `history_unavailable` instead, so a `wait` continues. That error ends with the execution or the expiry.
`pending` would be false for a transaction that executed inside the gap. Callers that already know of the execution keep the final error.

**Cost.** The look-up of a transaction that executed in the gap is retried until its expiry.

**Test.** `gap_in_the_validity_window_is_final_only_after_the_expiry`. The original case passed once before this fix, in a run whose replicas got their whole history back, so only this test shows the fix.
