# Revoked keys were accepted again

Found by a model that tested changes (epochs-5).

**Symptom.** A change added a validator with the stale descriptor of a rotated one. That home then restarted under the
new id.

**Cause.** A change compared new keys only with the current ones, and a home took its id from the latest epoch.

**Fix.** New keys are compared with those of every epoch. A home has the id that first had its oldest key.

**Tests.** `refuses_keys_that_an_earlier_change_has_revoked`.

**Cost.** None.
