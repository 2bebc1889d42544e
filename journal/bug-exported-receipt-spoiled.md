# One node made Python export a receipt that never verifies

Found by a model that tested the clients (fourth-client-3).

- **Symptom.** `export_receipt` returned a node's added `note`, or lacked `state`. Both verifiers refused the saved text.
- **Cause.** It exported the node's JSON, whose check permits absent and unknown fields. Rust encodes its typed response, and was not affected.
- **Fix.** The document is built from the proved receipt and the known fields of its proof, in canonical form.
- **Failed attempt.** That alone kept bytes after a chunk header, and a credit proof of the wrong shard, which only Rust refused (fourth-listing-1).
  Python now refuses both.
- **Test.** `test_exports_only_proved_values`, `test_exports_no_chunk_header_with_trailing_bytes` and `test_refuses_a_credit_proof_of_another_shard`.
- **Cost.** None.
