# A chain that halted at the last block of an epoch could not be audited

Found by a model that tested the backups (operator-11).

**Symptom.** `audit`, `export` and `trial-balance` waited for the block after the head.

**Cause.** A block of an ended epoch needs a link from a descendant, and none existed.

**Fix.** If no node has a block of the latest epoch, the links start at the header in that epoch's proof. Always
starting there was rejected: retired keys can complete the commit of a last block that was never final, and a descendant
exposes that.

**Tests.** `reads_a_chain_that_has_halted_at_the_last_block_of_an_epoch`.

**Cost.** One query of the heads for each epoch.
