# The SDK resent a request that no node could accept

Found by models that tested the SDKs, the ledger's rules and an upgrade.

- **Symptoms.** A stored attempt in an added currency, an opening after the activation of version 5, and a large batch with one key rotation were refused until they expired.
- **Cause.** The JSON was built once, before the client knew the epochs. Batches were divided only by count.
- **Fix.** Each request is encoded when it is sent. A batch is divided by size too, and shrinks after `request_too_large`.
- **Tests.** `test_pays_in_a_currency_that_a_change_adds` and `test_batch_with_a_key_proof_is_divided_by_size`.
- **Cost.** A new client's first such submission is refused once, which takes up to a block.

The same model found that Rust's calls rejected a paid repeat in an added currency before any request. An unknown currency now makes the call read the head first
(`rejects_an_unknown_currency_only_after_reading_the_latest_epoch`).
