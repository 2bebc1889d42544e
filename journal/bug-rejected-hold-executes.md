# A hold that the API had called `rejected` executed later

**Found by** a model that checked its record of clients' requests against the promises.

**Symptom.** A hold whose `expires_at_ms` was 31 days and 5 minutes ahead got `invalid_transaction`, with the disposition `rejected`. The same bytes
were applied a few minutes later.

**Cause.** The gateway, the mempool and the chunk builder each had a list of the errors that time cures. The gateway's lacked `HoldTooLong`.

**Fix.** `TransactionError::get_permanence` is one exhaustive match, which all three use. The gateway rejects without reading the state only for a
`Permanent` error. Any other is a `malformed_request`, with the disposition `not_accepted`, as an unknown currency already was.

**Options.** A new error code would be clearer, but the SDKs of 0.5.0 cannot decode one in a binary response. Rejecting a hold that stays too long through
its `expiry_height` is wrong, because a halt can add any amount of time to one block.

**Test.** `does_not_reject_a_hold_that_becomes_valid_with_time` in the gateway's `tests/api/submissions.rs`.
