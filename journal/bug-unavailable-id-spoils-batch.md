# One id with unavailable history hid the outcomes of its whole batch

- **Found by:** a model that tested the clients, as a lead.
- **How it showed:** While a node that might have an old id's history was down, Python's `submit_attempts` gave
  `OutcomeUnknownError` for every attempt of that shard, and Rust's `execute_batch` recorded no receipt.
- **Cause:** The look-up of the remaining id failed retryably, which discarded the statuses that were already proved.
- **Fix:** A batch uses the proved statuses, and keeps the other attempts open. `get_payments` still fails as unavailable, because
  its `unknown` means that no node retains the evidence.
- **Tests:** `test_unavailable_id_spoils_no_other_attempt_of_a_batch` and
  `records_the_other_receipts_if_the_history_of_one_id_is_unavailable`.
- **Cost:** Each poll of such a batch takes a read timeout.
