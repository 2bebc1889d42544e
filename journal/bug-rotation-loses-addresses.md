# Key rotations disconnected validators with announced addresses

Found by a model that tested changes (epochs-4).

**Symptom.** After a few rotations, pairs of validators had no address of each other, and one validator could lose all
peers, also across restarts.

**Cause.** A new epoch deleted the rotated validator's record. It sent the new one once, at the moment when peers closed
its connections or did not know the epoch yet.

**Fix.** The address of a revoked record stays in use until a valid record replaces it, and only its sequence number is
forgotten. A validator repeats its record after 1, 3, 7, 15 and 31 s, and then every 30 s.

**Tests.** `keeps_the_address_of_a_revoked_key_until_any_valid_record_replaces_it`,
`repeats_the_record_with_backoff_and_sends_it_to_a_new_peer_at_once`.

**Cost.** One message of about 100 bytes to each peer every 30 s.
