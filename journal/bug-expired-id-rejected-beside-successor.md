# An expired id was rejected while its successor was in flight

Found by a model that tested the fixes of orders. The repeat of an order without `--use-successor` exited with 1, and the delayed first run then paid.

**Cause.** An expired id counted as *invalid*, for which no earlier attempt can apply. That holds for the id, but not for the order.

**Fix.** It counts as *refused*, so [the verdict](order-verdict.md) waits until every attempt of a successor has expired, and returns the receipt of one that executes.
`prepare_attempt` leaves other refusals to the submission. That of an expired id would never look at a successor, so it now waits too.

**Test.** `rejects_no_expired_id_whose_successor_is_in_flight`. **Cost.** The rejection takes 66 blocks. `execute_order` and `--use-successor` need no wait.
