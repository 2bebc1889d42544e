# One node's empty pages kept a statement running

Found by a model that tested the fixes of the clients and payouts (recheck-pay-3).

- **Symptom.** Both SDKs followed thousands of empty pages, although two correct nodes answered.
- **Cause.** Two pages were cut at the nearer cursor, and an empty common part counted as agreement.
- **Fix.** An empty page is rejected if another node lists more, and it shortens another page only if no node confirms
  more. Rejecting it always would fail on correct nodes that retain different heights. It must also end between two
  heights.
- **Test.** `empty_page_of_one_node_does_not_shorten_a_page` in both SDKs, and
  `empty_page_must_end_between_two_heights`.
- **Cost.** Further requests where the nodes' histories end. A faulty node can still shorten each page to one entry, or
  to one height if only one other node answers.
