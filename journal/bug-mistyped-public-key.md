# A mistyped public key locked an account

Found by a model that tested the clients (known-6).

- **Symptom.** One typo in 16 was accepted by `account open` and by Python. The HTTP API accepted a secret key as a
  `public_key`, which published it.
- **Cause.** The text of a public key had no checksum, and one random secret key in 16 is a point of prime order, like every public key.
- **Fix.** The text ends with 8 check digits, which are required. The API refuses a key without prime order, and both key
  generators draw again until their secret key is such a value.
- **Test.** `rejects_a_public_key_with_any_changed_digit_or_without_check_digits` and
  `generates_no_secret_key_that_passes_for_a_public_key`, in Rust and Python.
- **Cost.** Public keys that 0.3.0 printed must be printed again. A secret key has 0.09 bits less.

## Secret keys of other generators

One in 16 of them remains a limit, which `refuses_every_secret_key_in_place_of_a_public_key` shows. Such a value is also the
public key of some secret, so the mistaken request and that secret's correct request are the same bytes. A node can refuse
one only by requiring more in both:

| Requirement | Why it is worse |
|---|---|
| A signature by the new key | Every program that opens accounts or rotates keys breaks. A registrar receives only its user's public key, and could no longer open the account alone |
| Check digits in the JSON field | Every such program breaks too, and then computes them from whichever bytes it has signed, so it catches nothing. Binary bodies have no text |
| A public key from a small subset, such as those whose hash starts with zeros | Existing keys, hardware modules and other libraries give none, so their owners could open no account |

A node could refuse the secret of a key that it already knows, such as the sender's. But the mistake is made with a new key pair, whose public key no node
has seen. No check in a node undoes the disclosure either, since the request has carried the secret there. The checks therefore precede the signature, in
`parse_public_key` and the key generators.
