# One node could extend the period of a statement

Found by a model that tested the fixes of the clients and payouts (recheck-pay-1).

- **Symptom.** A node that ignored `to_height` made both SDKs return later entries and a later closing balance.
- **Cause.** The first node's height replaced the caller's `to_height` in the query for the second node.
- **Fix.** That height only lowers `to_height`, and only if the period has no end or is reported as unfinished.
- **Test.** `first_page_cannot_change_the_end_of_the_period` and `test_one_node_cannot_extend_a_period`.
- **Cost.** None.
