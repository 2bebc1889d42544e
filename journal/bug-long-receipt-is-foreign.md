# `receipt save` did not recognize its own long receipt

Found by a model that tested the ledger's operations.

- **Symptom.** A second export of a payment with 6 legs was refused as a foreign file.
- **Cause.** The identifying field `proof` had to be in the first kilobyte.
- **Fix.** `check_output_file` also accepts a JSON object with those keys.
- **Test.** `an_output_replaces_only_an_empty_file_or_an_earlier_output`. There is no cost.
