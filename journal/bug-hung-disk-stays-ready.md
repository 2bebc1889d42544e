# A validator whose fsync hung stayed ready

**Found by** a model that tested the release.

**Symptom.** `/readyz` returned 200, although none of the validator's votes left it.

**Cause.** Its head advanced in memory, and nothing looked at the write in progress.

**Fix.** After 10 block intervals, and at least 5 s, in one write of blocks or votes, the node has the phase `disk_stalled` and declines to propose.

**Tests.** `validator_reports_a_write_that_hangs_until_it_ends` in the simulator, and the test of the node's phases.

**Cost.** None.
