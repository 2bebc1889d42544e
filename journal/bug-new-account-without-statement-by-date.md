# With a retention, a new account had no statement by date

Found by a model that tested the clients, as a lead.

- **Symptom.** A period that began in pruned blocks gave `not_retained`, although the account was opened after them.
- **Cause.** The height of a time was searched for without regard to the account.
- **Fix.** If no available node retains the blocks of that time, and the account is unopened at the next block, the period's end moves to that block.
- **First fix.** It needed `not_retained` from every node, so the statement failed while any validator was down.
- **Test.** `lists_a_new_account_from_a_time_in_pruned_blocks` in the gateway's `api` tests.
- **Cost.** `from_height` is then above the first height of the period.
