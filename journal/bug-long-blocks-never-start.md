# A chain with blocks of 30 s or more never started

**Found by.** A model that tested the read barrier with long block intervals. No release has the bug.

**How it showed.** Every round of height 1 failed, in the simulator and with four processes and 60 s blocks.

**Cause.** A proposer dates a block up to two intervals back, so that the chain can make up for lost time. Voters refuse
a first block that is over 60 s old.

**Fix.** The first block is dated at most 30 s back, like later ones.

**Test.** `chain_with_long_blocks_starts_and_executes_transfers` in the simulator.

**Cost.** None.
