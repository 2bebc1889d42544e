# A transfer replaced its printed payment id by a random one

Found by a model that tested the clients (wallet-3).

- **Symptom.** After a halt longer than the id window, the advised rerun with the first id and `--use-successor` paid
  again.
- **Cause.** `execute_with_callback` generated a new id once the first had expired.
- **Fix.** It continues with `resolve_payment_id`, so every printed id leads to the outcome. Batches and Python never
  replace an id.
- **Test.** `continues_with_the_successor_of_a_generated_id_that_expires`.
- **Cost.** One look-up for each window that has passed.
