# A validator's proposals are refused long after its clock is corrected

**Found by** the simulator's seed 9762, and by a model that tested the held time (second-core-2). No release had it.

**Symptom.** A validator that synced one block with a clock 50 s fast proposed none of the next 118 blocks.

**Cause.** Its held time rose with its own estimate of the network time, and is a lower bound for its proposals.

**Fix.** [Only the chain raises the held time](bug-hold-restores-removed-lead.md).

**Test.** `seeds_that_have_failed_keep_every_guarantee` in the simulator. Seed 9762 failed without the fix.

**Cost.** None.
