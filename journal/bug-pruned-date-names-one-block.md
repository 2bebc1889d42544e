# A period that started in pruned blocks named only one of them

- **Found by:** a model that tested the clients, as a lead.
- **How it showed:** `basalt statement --from-date` named one pruned block instead of the missing heights.
- **Cause:** The range was in `missing_heights`, but not in the text of the error.
- **Fix:** The error of a block that no node retains states the range.
- **Test:** `refuses_a_period_that_starts_in_pruned_history`.
- **Cost:** None.
