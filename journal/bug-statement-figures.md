# A statement had wrong opening figures, or silently lacked held amounts

- **Found by:** models that tested statements and connectors on processes.
- **How it showed:** With an end before `from_height`, or on a node below it, the opening figures were those after `to_height`. While the archive was
  down, a statement succeeded without `opening_held` and `closing_held`.
- **Cause:** The opening height was clamped to `to_height`. The retryable `history_unavailable` became `None`, like `not_retained`, for held
  amounts in the node and the SDK, and for timestamps.
- **Fix:** The opening figures are always those after `from_height - 1`, and a request with balances waits for that height. Only `not_retained` makes
  a figure absent. An account that the records prove unopened holds nothing. A past read has two sources, and a temporary failure of the first no longer
  yields to `not_retained` from the second.
- **Test:** `opening_figures_are_those_before_from_height_even_if_the_period_ends_earlier`, `held_amounts_are_absent_only_if_no_node_can_have_their_evidence`.
- **Cost:** Those requests are retryable errors while the only possible source is down.
