# No node could join once the genesis validators were gone

Found by a model that followed the runbook (operator-4).

**Symptom.** A new validator dialed only the retired addresses, and nobody knew its own.

**Cause.** A new home's only addresses came from the bundle's `peers.json`, which is written once. `join` also overwrote
the edited addresses of a restored configuration.

**Fix.** `change submit` and `change status` fetch the signed records from `GET /v1/addresses`, and save them beside the
genesis. `join` and `observer init` copy them. Addresses in the change itself would have missed later moves, and changed
its format.

**Tests.** `replaces_a_validator_under_load`, `keeps_the_edited_addresses_of_a_restored_configuration`.

**Cost.** One new route, which shows the peer addresses to clients of the API.
