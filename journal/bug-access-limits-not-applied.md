# Limits on access were applied late, in part or wrongly

Found by models that tested the connectors and the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A removed observer kept reading, after `config.toml` had been unreadable once | The reload recorded the modification time before it read the file | It compares the content, and records it only after a success | `repeats_a_failed_reload_and_detects_an_edit_with_the_same_modification_time` |
| A slow stream got 4,000 events after its token's revocation | The token was checked once for each page | It is checked before each event | `revocation_ends_a_stream_within_its_page` |
| After an issuer's key got a `kid`, open connections called its tokens revoked | A cached verification compared the whole JSON Web Key | It compares only the public key | `new_metadata_of_an_issuer_key_revokes_no_token` |
| A hold of 16 legs counted as one transfer | The rate limit counted credits | It counts the legs of a payment, a hold, or the hold that a settlement ends | `charges_each_leg_of_a_hold` |

**Cost.** A node reads `config.toml` once a second. A token's holds, captures and voids use more of its rate.
