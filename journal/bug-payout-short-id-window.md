# No payout could pay with an id window of a few blocks

**Found by.** A model that checked a record of clients' requests (record-2).

**Symptom.** With a window of up to 3 s, each run sent 12 locks, reported every row as `unknown` and advised a rerun.

**Cause.** A round's lock and then its rows must execute in the first half of such a window. Nothing compared it with the block interval.

**Fix.** A new genesis needs a window of 6 block intervals, the shortest that was seen to pay. On an existing chain with less, both programs refuse
unpaid rows and name the parameter.

**Test.** `new_chain_needs_an_id_window_in_which_a_round_can_finish` and `test_refuses_an_id_window_that_is_too_short_for_a_round`.

**Cost.** Existing chains with such a window have no payouts.
