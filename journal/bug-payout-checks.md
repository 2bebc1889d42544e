# A payout's checks were in the wrong places

Found by models that tested the known limits and the leads of a review.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Python paid a closed account that the wallet refused | Only the wallet called the check | `Payout::pay_rows` calls it | `test_refuses_only_an_unpaid_row_with_a_closed_recipient` |
| After a freeze or a key change, the rerun of a paid payout deleted its results and exited with 1 | The wallet checked the key before it knew whether any row was unpaid | It loads the key only for unpaid rows. A partly paid payout that cannot sign writes its results | `refuses_a_similar_name_and_reports_paid_rows_without_a_usable_key` |

**Cost.** Python makes one more request for each 4,096 recipients. A wrong `--key` is reported after the history has been read.
