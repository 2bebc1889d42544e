# A mistyped paid id read as pending

Found by a model that tested the status page in a browser.

**Symptom.** A paid id without check digits, with a wrong digit or sender, gave "Pending" and the advice to repeat the
payment with that id, which pays twice. `basalt status` gave the same advice. The state `unknown` also read as
"Pending".

**Cause.** The text only appended a warning, and the page itself showed ids without check digits for people to copy.

**Fix.** Such an id is unknown, without advice to repeat. The page shows every payment id with check digits. It computes
one BLAKE3 block itself, because it has no build step or dependencies, and a new field would change three responses of
the API. A wrong digit from that code would only make the node refuse the id.

**Tests.** `test_paid_id_without_check_digits_is_unknown_if_it_is_mistyped`,
`test_payment_without_retained_history_is_unknown` and `test_check_digits_equal_those_of_the_sdk`.

**Cost.** None.
