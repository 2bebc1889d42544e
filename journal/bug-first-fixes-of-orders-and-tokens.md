# Gaps and regressions in the first fixes of orders and tokens

Found by two models that tested those fixes on real processes.

| Symptom | Cause | Result |
|---|---|---|
| A stored attempt was rejected while another worker's attempt could still pay, and that paid | The 66 blocks counted from the attempt's creation | They count from its first refusal |
| One paused node made half of 900 reads fail | All nodes shared one queue of permits | A node gets at most a quarter. Beside 700 long waits, a payment still queues under a limit of 1,024 files |
| With 2 s blocks, a refused order was never rejected | 66 blocks exceeded the timeout of 120 s | The default is at least 120 blocks. A shorter explicit timeout still ends as unknown |
| While the chain time was ahead, fresh short tokens got a final `unauthenticated` | The chain time counted as a lower bound of the true time | The refusal is retryable. **Open:** an observer knows no validator's clock, so it cannot tell this from its own clock being behind, and accepting would revive expired tokens |
| An expired id was rejected at once while a call with `--use-successor` had its successor in flight | The rejection concerns the id, and the caller dropped the option | **Open.** Waiting would delay every rejection of an old id by 66 blocks |

**Tests.** `rejects_a_stored_attempt_only_once_later_ones_have_expired`, `requests_to_a_silent_node_leave_permits_for_the_others` and `wrong_clock_revives_no_token_and_refuses_none_finally`. The default timeout was checked only with the finder's script.
The expected failures are `accepts_a_fresh_token_while_the_chain_time_is_ahead` and `rejects_no_expired_id_whose_successor_is_in_flight`.
