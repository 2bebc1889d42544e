# The completion of a recovery accepted keys without proofs

Found by two models, which tested the ledger's operations and the mempool.

**Symptoms.** A secret key in place of the public one was declined, but published in a final chunk. And a recovery to several keys completed with their id as the only key, for which nobody can sign.

**Cause.** Completions were exempt from key proofs, because their keys came with the request. Nothing compared the two before execution, and execution compares only ids, where one key and a set can be equal.

**Fix.** The exemption is gone. The SDKs and the wallet need the proofs at once. Nodes of 0.5.0 refuse the field for a completion and their SDKs omit it, so clients send it and nodes require it from version 6 on.
Accepting unproved keys that match the request would have kept more programs working, but needs a read, and cannot tell a key from a set's id.

**Tests.** `completion_of_a_recovery_needs_the_proofs_of_its_keys_from_version_6_on` and `test_recovers_a_frozen_account_to_several_keys`.

**Cost.** A program that completes a recovery from the account's `recovery.public_key` must keep the proven key instead.
