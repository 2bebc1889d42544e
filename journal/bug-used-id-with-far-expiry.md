# A used payment id with a far expiry gave `expiry_too_far`

**Found by.** A model that read the source.

**How it showed.** A repeat got the error instead of the first outcome, which the manual promises for any expiry.

**Cause.** The expiry was checked before the look-up.

**Fix.** Such a transaction is examined like any refused one, and its expiry is checked only if its id is unused.

**Test.** `answers_a_used_id_with_its_outcome_whatever_the_expiry` in the gateway's `api` tests.

**Cost.** One look-up for each such transaction.
