# A receipt verified with a repeated key

Found by a model that tested the clients (client-3).

- **Symptom.** A false `operation` or `from` passed if a later copy of that key had the true value or `null`. So did a field added
  inside `proof`, and in Python a declined receipt without its `state`.
- **Cause.** [The check for added fields](bug-receipt-added-fields.md) saw only the last value of each top-level key.
- **Fix.** Both verifiers refuse a repeated key or an added field at any depth. Python also requires the outcome's fields.
- **Test.** `verifies_a_saved_receipt_and_refuses_each_edit` and `test_edited_receipt_has_the_proved_terms`.
- **Cost.** None.
