# A look-up that a node could not answer in 5 s never finished

- **Found by:** a model that traced the failure of `looks_up_payments_in_many_blocks_of_an_ended_epoch` under CPU load.
- **How it showed:** That test ended as unavailable, and its read timeout had been raised to 120 s.
- **Cause:** A node's time for a look-up grows with the number of blocks that it proves, above all if it must fetch them.
  A request that timed out kept nothing, and both SDKs repeated it unchanged. The test's mock node needed quadratic time,
  so it came near that timeout. The client's own work is linear: one block request and at most five header checks for each block.
- **Fix:** After an unanswered request, the look-up sends that node requests of a sixteenth of the size.
- **Tests:** `splits_a_look_up_that_a_node_cannot_answer_within_the_request_timeout` and
  `test_splits_a_look_up_that_a_node_leaves_unanswered`. The first test now counts requests and header checks, and uses no clock.
- **Cost:** Further requests to a node that has failed once in that look-up.
