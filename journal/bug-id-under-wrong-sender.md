# Python called a copied id unused under the wrong sender

Found by a model that tested the clients (Clients 16).

- **Symptom.** An id with the six check digits of 0.2.0 read as `pending` or `expired`.
- **Cause.** Those digits do not cover the sender.
- **Fix.** Such an id is `unknown` unless it has executed, as in the wallet.
- **Not done.** A bare id is what programs pass, and the answer is true for the sender that they name.
- **Test.** `test_id_whose_check_digits_omit_the_sender_is_never_unused`.
- **Cost.** None.
