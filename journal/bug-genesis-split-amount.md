# `genesis create` imported 1,250.00 as 1.00

Found by a model that tested the operator's tools.

**Symptom.** In a file with a further column, a row with an unquoted thousands separator and no value for that column got the part before the comma as its opening balance.

**Cause.** Only payouts called `CsvRow::check_split_amount`.

**Fix.** Opening balances, supplies and stakes call it too. That first refused `USD,2,500.00`, whose other reading has no decimals, so a reading now needs a field for each required column.

**Tests.** `refuses_an_amount_or_a_supply_that_a_comma_has_split_into_the_next_column`.
