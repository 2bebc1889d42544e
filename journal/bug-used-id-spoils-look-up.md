# A used id without its outcome failed a whole look-up in Python

Found by a model that tested the clients (api-4).

- **Symptom.** Honest answers were rejected as below `min_height`.
- **Cause.** The record of a used id counted as `pending` through the height before it.
- **Fix.** It is `unknown` unless it is above the height of the response, as in Rust.
- **Test.** `test_used_id_without_its_outcome_spoils_no_other_id`.
- **Cost.** None.
