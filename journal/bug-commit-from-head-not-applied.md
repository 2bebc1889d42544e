# A commit from a peer's head waited up to 500 ms

**Found by** the simulator's seed 3, after genesis version 4 drew other duties. The test failed on 1 of 20 seeds, as in 0.3.0.

**Symptom.** Two chunk producers finalized a block 520 ms after the others, and the next block had no chunk.

**Cause.** A peer's head arrived before the commit certificate. A poll passed its commit to consensus, but the node looked for a decision only
before a poll. The certificates that followed were redundant and caused no poll, so the block waited for the next timer.

**Fix.** The node also looks for a decision after each poll.

**Test.** `no_chunk_is_lost_in_any_order_of_parent_header_witness_and_endorsements` in the simulator, with seed 3.

**Cost.** None.
