# The test of an old disk left evidence of the rollback

**Found by** the simulator's seed 3. `old_disk_does_not_sign_twice_although_its_collectors_restarted` failed on 5 of 30 seeds, and on 1 in 0.3.0.

**Symptom.** The validator detected its rollback, although the test needs one that stays undetected.

**Cause.** The test was wrong. It takes the backup when the first node finalizes block 3, and restarts the collectors of height 4. A distant
proposer could still cast a vote of height 3, which other collectors kept.

**Fix.** Only the proposer's votes of height 4 are delivered. The checks, timing and seeds are unchanged.

**Cost.** None.
