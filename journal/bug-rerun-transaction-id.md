# A rerun printed only a transaction id that never executes

Found by a model that tested the clients (seen without a script).

- **Symptom.** `status` and `receipt save` with that id said `expired` for a paid order.
- **Cause.** The text output named the new attempt, and not the transaction that had used the payment id.
- **Fix.** The wallet also prints the executed transaction, and `status` of an expired transaction refers to the payment
  id.
- **Test.** `reports_the_past_for_a_repeated_rotation`.
- **Cost.** None.
