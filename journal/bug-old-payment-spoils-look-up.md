# One payment in a pruned block spoiled a whole look-up

**Found by.** A model that tested the API and the SDKs (api-12).

**How it showed.** With `proof=true`, a look-up of an old and a new payment answered 410.

**Cause.** The first chunk without a proof failed the request. The same held for the verification of a peer's outcomes
and for the scan of validity windows.

**Fix.** Each of the three now fails only the items that need the block.

**Test.** `decides_the_other_items_of_a_batch_that_has_one_in_a_pruned_block` in the gateway's `api` tests.

**Cost.** None.
