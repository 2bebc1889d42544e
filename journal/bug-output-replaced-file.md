# An output replaced a key file, a link or a device

Found by a model that tested the clients (known-6).

- **Symptom.** `--results` overwrote a key file of 0.2.0 with an added comment.
- **Cause.** The check listed files to protect, and missed their edited forms.
- **Fix.** `check_output_file` accepts only an absent or empty file, or one with the field names of that output.
  Receipts, trial balances, changes, payout results and the reports and histories of `load` use it.
- **Test.** `an_output_replaces_only_an_empty_file_or_an_earlier_output`.
- **Cost.** Another file must be deleted before an output can have its name.
