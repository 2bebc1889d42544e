# A missing key proof hid a recorded outcome, and failed its whole batch

**Found by** a model that tested stored requests across the activation of version 5. Version 6 does the same to completions of recoveries.

**Symptom.** The resubmission of an executed opening without `key_proof` got `malformed_request`, and so did every other item of its batch.

**Cause.** The gateway checked the proofs while it decoded the request, before any look-up.

**Fix.** The error belongs to its item, which is examined like any suspect transaction: the answer is its outcome if it has one, and otherwise that error, once the absence is confirmed.
The item still reaches no other node, because its key may be a secret key. The look-up sends only its id or payment id.

**Cost.** A refusal for a key proof takes a look-up. An item that cannot be decoded at all has no id, and still fails its batch.

**Tests.** `repeat_without_key_proof_gets_its_outcome_and_a_missing_proof_fails_only_its_item`. `refuses_every_secret_key_in_place_of_a_public_key` now reads a batch's error from its item.
