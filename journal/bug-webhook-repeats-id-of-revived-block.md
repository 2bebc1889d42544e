# A webhook receiver lost the credits of revived blocks

**Found by** a model that restarted a chain from an old backup, and then from a newer one with `--undo-above`.

**Symptom.** The receiver undid a credit at the first restart. The second brought it back under its old id, which the receiver ignored.

**Cause.** Ids depended only on the trust file, which no longer has the first restart.

**Fix.** If the cursor knows a restart that the trust file has dropped, it records the heights from the announced one through the new restart,
whose messages get that restart's id. All other ids stay a function of the chain, so a relay that lost its cursor repeats no event.

**Cost.** Such a cursor has version 2, which older relays refuse. A relay that loses it uses the old ids for those heights.

**Test.** `delivers_a_revived_block_under_a_new_id`.
