# A change that named an observer's key kept every validator from restarting

Found by a model that reviewed the code (review-1).

**Symptom.** Running nodes accepted a key that belonged to a validator and an observer, or that `allowed_observers`
listed twice. At their next start they exited.

**Cause.** The start and the update of a mesh indexed the keys with separate code, and only the first refused
duplicates. The observer refused to start too.

**Fix.** The start uses the update's code. A home with an `[observer]` table and no consensus key is an observer,
whatever the chain says of its key.

**Tests.** `starts_with_repeated_keys_and_attributes_them_to_the_validator`, which replaces a test that required the
refusal.

**Cost.** None.
