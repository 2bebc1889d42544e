# The PKCS#11 signer departed from its specification

Found by two models, which tested the outside interfaces with SoftHSM.

| Symptom | Cause | Fix |
|---|---|---|
| No command could use two keys of one module, so M-of-N payments failed | Initialization belongs to the process, and a login to the token, but each key repeated both | "Already initialized" and "already logged in" count as success |
| A token with 16 sessions refused the 17th command | The session was leaked, to avoid a race with the module's exit handlers | Dropping the signer closes it, and waits up to 2 s. The module stays loaded |
| A key with `CKA_ALWAYS_AUTHENTICATE` could not sign | No context-specific login | One for each signature. The `cryptoki` crate has no `C_Sign` without `C_SignInit`, and Ed25519 has no multi-part form, so this calls the module directly |
| An empty PIN used up an attempt in each run | It was tried | It counts as none, and the token's last attempt is never used |
| A failover ended a long payout (read only) | One session for the whole command | It opens the key again once |
| `object=R&D`, `slot-id` and `PKCS11:` were refused | The parser | RFC 7512's separators and scheme |

**Tests.** `signs_with_softhsm_and_with_a_signer_command` has two keys, the empty PIN and the scheme. The session count and the context-specific login were checked only with the finders' scripts, which need a
wrapper module and `pkcs11-tool`. The reconnection and the last attempt have no test.
