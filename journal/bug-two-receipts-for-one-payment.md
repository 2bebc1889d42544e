# Python gave two new receipts for one payment

Found by a model that tested the clients (known-7).

- **Symptom.** `submit_attempts` returned two receipts without `is_repeat` for two equal attempts.
- **Cause.** Equal attempts are one transaction, and each was compared only with the ledger.
- **Fix.** Every further receipt of a transaction in one batch has `is_repeat`.
- **Not done.** Refusing the batch, as Rust does, broke callers that retry an opening within one batch.
- **Test.** `test_equal_attempts_in_a_batch_give_one_new_receipt`.
- **Cost.** None.
