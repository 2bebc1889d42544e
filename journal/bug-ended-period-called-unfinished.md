# An old balance was printed as the current one

Found by a model that tested the clients (fourth-client-2).

- **Symptom.** One lying node beside two honest ones marked an ended period `is_unfinished`, and omitted the entries' times. `basalt statement` then called its
  closing balance "Current". Honest nodes did the same for a past `to_height` with a future `until_time_ms`.
- **Cause.** The SDKs refused only a false "finished", and kept the first node's entries. The gateway marked a period if any bound was in the future.
- **Fix.** Either upper bound ends a period. The SDKs derive the field from the query and the proved block at the page's height, so they also correct
  a node of 0.3.0. An entry or event gets its time from either compared node.
- **Test.** `proves_whether_a_period_is_unfinished` and `one_node_cannot_omit_the_time_of_an_entry` in both SDKs, and `marks_a_period_that_has_not_ended`.
- **Cost.** One more block is read for an unfinished period with a time. A time whose block one node lacks rests on the other. A node can still omit
  the time from a status that the Rust SDK returns, which states nothing false.
