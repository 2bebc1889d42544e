# An outage made a paid transfer in an added currency `rejected`

Found by a model that tested the clients (wallet-2).

- **Symptom.** The rerun exited with 1 and named the currency as unknown.
- **Cause.** The wallet discarded the error of its look-up of later epochs, and saved epochs only on a normal exit.
- **Fix.** The look-up reads the head after a read barrier, and its failure gives exit status 3 with a payment id.
  Epochs are saved before each submission too.
- **Test.** The end of `opens_funds_and_rotates_an_account`.
- **Cost.** The error for an unknown currency or an invalid payout file takes up to two blocks longer.
