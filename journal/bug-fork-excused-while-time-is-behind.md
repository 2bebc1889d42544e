# A fork after a reset halts no validator while the chain time is behind

- **Found by:** a model that tested the recovery of a network (third-branch-4). **Open;** no fix has been tried.
- **Symptom:** In the first 10 minutes after a restore that followed a long outage, three of four validators restarted from older disks. The fourth kept answering from its branch.
- **Cause:** Both branches are dated before the reset, which excuses the conflict on both sides. It needs over a third of stake on old disks.
- **Idea:** Excused conflicts from a third of stake could start the check of the head, so that the minority halts.
- **Test:** `fork_after_a_reset_halts_the_minority_while_the_chain_time_is_behind` is expected to fail.
