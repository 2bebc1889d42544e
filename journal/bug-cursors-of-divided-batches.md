# A resumed event stream lost some credits and repeated others

- **Found by:** a model that tested the ledger's operations on processes.
- **How it showed:** After a halt of 7 s, a shard applied one batch of 16-leg payments over several chunks. All 11,200 cursors of
  the live stream named another event in a later read. A consumer that resumed between two legs lost 4 or 5 credits, and got as many twice.
- **Cause:** All credits of one transaction had the same sort key, so their order was that of insertion. A live page inserts them
  from the inbox, by leg. A later page inserts them chunk by chunk, newest first. An account's listing had the same fault if a
  part ended between its credits in two currencies.
- **Fix:** `CreditOrder` is unique: batch, transfer, currency (only for an account) and leg. That is the order that `docs/proofs.md`
  already stated, so the cursors of undivided batches keep their meaning. Nodes and SDKs share this code.
- **Rejected:** One key for both scopes. It would renumber valid stored cursors of one of them.
- **Test:** `cursors_are_those_of_the_undivided_batch_at_every_head`, which fails without the fix, and
  `credits_of_one_payment_are_by_leg_for_a_shard_and_by_currency_first_for_an_account`.
- **Cost:** None in speed. A cursor that 0.5.0 issued inside a divided batch is ambiguous, and cannot be repaired. Its consumer must
  read that height again, and deduplicate by transaction id and leg.
