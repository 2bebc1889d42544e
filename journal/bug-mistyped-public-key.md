# A mistyped public key locked an account

Found by a model that tested the clients (known-6).

- **Symptom.** One typo in 16 was accepted by `account open` and by Python.
- **Cause.** The text of a public key had no checksum.
- **Fix.** It ends with 8 check digits, which are required.
- **Not done.** The HTTP API receives the signed 32 bytes, so it cannot tell the one secret key in 16 that is also a
  valid public key. That would need a signature by the new key in each opening.
- **Test.** `rejects_a_public_key_with_any_changed_digit_or_without_check_digits`, in Rust and Python.
- **Cost.** Public keys that 0.3.0 printed must be printed again.
