# A retried opening of 0.2.0 opened a second account

**Found by.** A model that reproduced the known issues (known-8).

**How it showed.** An id that 0.2.0 had used from one registrar account was accepted again from the one that it selects.

**Cause.** The gateway did not look the id up under the other registrar accounts.

**Fix.** It does, for an id whose creation time may precede the switch to version 3. A used one gives
`malformed_request`, which names the account. `payment_conflict` would be false, because the ledger could execute the
transaction.

**Test.** `refuses_an_opening_whose_id_another_registrar_used_before_the_upgrade` in the gateway's `api` tests.

**Cost.** Such an opening needs an answer from every shard.
