# Nodes refused valid tokens and key sets, and trusted keys beyond their purpose

Found by a model that compared the code with RFC 7517 to 7519.

| Symptom | Cause | Fix |
|---|---|---|
| 401 for a fractional `exp`, and `token revoke` did not recognize the token | The claim was an integer | It is rounded down |
| A P-521 key loaded, but ES512 got 401, as did the name `Ed25519`. Truncated and 1,024-bit keys loaded | `jsonwebtoken` lacks both names, and only decodes a key's base64 | `access/issuer_key.rs` parses keys and verifies with `aws-lc-rs`, which that library also uses |
| One unknown member or unsupported key gave every client 503 | The set was parsed strictly | Both are skipped, and `basalt token` writes them back unchanged. A set without any usable key is refused |
| A key for encryption verified tokens, and a private key loaded | `use`, `key_ops`, `alg` and `d` were ignored | The first three restrict the key. A secret key makes the file unusable |
| One foreign role gave 401 | `roles` was a list of an enumeration | Other values are skipped |
| A token worked 60 s before its `nbf` | The library's default | The leeway is 5 s |
| An allowed origin with `:443` or `:80` never matched | Browsers omit a default port | The node removes it |

The tests are `crates/node/gateway/src/access/token/tests.rs` and `removes_only_the_default_port_from_an_origin`. The test of a symmetric key now expects `SecretKey`.

## Decisions

- Refusing a file with a P-521 key would have kept the library's verification, but contradicts skipping unsupported keys, and the manual promises ECDSA.
- Ignoring every unknown member would let `revoked_id` or `revokedIds` leave a token valid without an error. A name that contains `revo` is therefore still refused.
- No leeway for `nbf` would refuse fresh tokens whenever the issuer's clock is slightly ahead, because many issuers set it to their current time.

A node of release 0.5.0 still refuses a file with an unknown member or key type, so add those only after the upgrade.

**Found afterwards** by a model that tested these fixes on processes:

- With the shorter leeway, a gateway whose clock was 30 s behind refused fresh tokens finally. `nbf` now counts by the later of the wall clock and the chain time. Requiring both would refuse every
  fresh token while the chain time catches up after a halt. A clock that is far ahead still starts a token early, and fails `/readyz`. Test: `token_starts_once_the_chain_time_has_reached_its_nbf`.
- With 32 zero bytes as an Ed25519 key, anybody could sign tokens, as in 0.5.0. A key without prime order is now skipped. Test: `skips_unusable_keys_and_keeps_unknown_members`.
