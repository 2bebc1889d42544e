# A repeated rotation named a key that had been replaced

Found by a model that tested the clients (wallet-11).

- **Symptom.** The rerun said that the account "now has" the key.
- **Cause.** The text ignored `is_repeat`.
- **Fix.** A repeat states the height of the rotation, and that a later one may have followed.
- **Test.** `reports_the_past_for_a_repeated_rotation`.
- **Cost.** None.
