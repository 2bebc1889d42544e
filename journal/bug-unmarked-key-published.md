# A secret key without its prefix was published as a reference

Found by a model that tested the clients (known-6).

- **Symptom.** A key of 0.2.0 in `--reference` or a payout file entered the statements. Python's `read_rows` quoted a
  key that was passed as its path.
- **Cause.** Only the prefix was recognized.
- **Fix.** Exactly 64 hexadecimal digits need `--allow-hex-text`, because a hash looks the same. `read_rows` redacts its
  path.
- **Test.** `refuses_text_with_the_digits_of_a_secret_key` and `test_csv_rows.py`.
- **Cost.** References that are hashes need the option.
