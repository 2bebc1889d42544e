# Python refused a journal that had adopted a payment of 0.1.0

Found by a model that tested the fixes of the clients and payouts (recheck-pay-4).

- **Symptom.** The run ended with "no node proves that", although every node had the payment.
- **Cause.** The proof of recorded payments needed a payment id or an attempt, and 0.2.0 recorded neither for such a
  row.
- **Fix.** The run finds the debit in the sender's statement, and proves it by its transaction id.
- **Test.** `test_continues_a_journal_that_adopted_a_nonce_payment`.
- **Cost.** Such a journal reads the statement back to that debit.
