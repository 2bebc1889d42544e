# `genesis create` read `3.000` as 3

Found by a model that tested the tools (tools-3).

- **Symptom.** With three decimals, a balance or supply in a file with decimal commas was 1,000 times too small.
- **Cause.** Only payouts compared the amounts of a file.
- **Fix.** Both files of `genesis create` use `AmountNotation`.
- **Test.** `rejects_a_period_that_may_group_thousands`.
- **Cost.** None.
