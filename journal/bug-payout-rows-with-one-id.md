# Python's payout paid a repeated row id twice

Found by a model that tested the wallet and the SDKs.

**Symptom.** Rows from a database with one id twice were both paid. `basalt payout` refused the same rows.

**Cause.** Only the CSV reader checked ids. The matcher took the equal payment ids for a hash collision, and paid the second row in the next round.

**Fix.** One function lists empty and repeated ids, and `Payout::new` calls it for every caller. Ids that differ only in surrounding spaces count as equal, as they do in a file.

**Tests.** `refuses_rows_whose_ids_are_repeated_or_partly_empty`.
