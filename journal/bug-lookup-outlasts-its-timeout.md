# Two look-ups needed more round trips than their timeout allowed

Found by a model that tested the SDKs with a round trip of 150 ms.

- **Symptoms.** Every repeat of an order of 960 windows timed out, and so did the status of an expired transaction with an account's token.
- **Cause.** One took a request for each successor, and the other up to five for each of 129 heights. Neither kept its progress.
- **Fix.** Look-ups of successors double in size, up to 64 ids. An expiry is proved from the sender's history, and the blocks remain the fallback.
- **Tests.** `test_proves_an_expiry_from_the_senders_history` and `test_follows_many_successors_in_few_requests`.
- **Cost.** A look-up may include successors after the one that has executed.
