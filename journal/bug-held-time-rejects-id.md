# A valid payment id was rejected while the chain time was held

Found by a model that tested the tools (tools-5).

- **Symptom.** After a long outage, ids from a correct clock got a final `rejected`.
- **Cause.** Both SDKs took one new block as proof that the chain time had caught up.
- **Fix.** An id that agrees with the local clock fails as unavailable. Only an id ahead of both clocks is rejected.
- **Test.** `an_id_of_the_local_time_far_ahead_of_the_chain_is_neither_submitted_nor_rejected` and
  `test_held_chain_time_does_not_reject_an_id_of_the_local_time`.
- **Cost.** A fast local clock gives a retryable error, which names the clock.
