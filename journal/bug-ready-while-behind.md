# A node was ready while it replayed hundreds of blocks

**Found by** a model that tested the operations.

**Symptom.** After a pause, `/readyz` returned 200 from the first fetched block on.

**Cause.** A node counted as caught up for good once the probe of its start had ended.

**Fix.** It reports `syncing_blocks` and incomplete history while a validator claims a head that is over 8 blocks higher. One faulty validator must not
make all nodes unready, so the claim counts only if the head is also over 8 intervals old, or if a third of stake makes it.

**Test.** `is_not_caught_up_while_a_peer_claims_a_much_higher_head`.
