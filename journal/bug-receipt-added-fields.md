# A receipt verified with an added field or a false height

Found by a model that tested the clients (seen without a script).

- **Symptom.** Python accepted a `height` before the outcome, and the wallet a false `from`.
- **Cause.** Each verifier compared only the fields that it knew.
- **Fix.** Both refuse a field that the proof does not support, and a height below that of the outcome.
- **Not done.** A greater `height` stays valid: the receipts of all releases have one without a proof, and a final
  status holds there too.
- **Test.** `verifies_a_saved_receipt_and_refuses_each_edit` and `test_edited_receipt_has_the_proved_terms`.
- **Cost.** Callers cannot add their own fields to a receipt.
