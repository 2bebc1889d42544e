# A fork after a reset halted no validator while the chain time was behind

- **Found by:** a model that tested the recovery of a network (third-branch-4).
- **Symptom:** In the first 10 minutes after a restore that followed a long outage, three of four validators restarted from older disks. The fourth kept answering from its branch.
- **Cause:** Both branches are dated before the reset, which excused the conflict on both sides.
- **Fix:** A node whose own head is dated before the reset halts once a third of stake has shown it excused conflicts at one head. The rest is no quorum, so that stops no running chain. The majority continues:
  blocks of the continued chain that are dated before the reset have no transactions.
- **Failed attempt:** The count also halted validators with a later head, beside a missed validator and one that had synced from it (fourth-branch-1).
- **Rejected:** Taking the reset as a confirmation of the time would date every new block after it, but wrong clocks on new machines would then move the chain time irreversibly.
- **Tests:** `fork_after_a_reset_halts_the_minority_while_the_chain_time_is_behind`, seen failing, and `replaced_blocks_of_validators_do_not_add_up_while_the_chain_advances`.
- **Cost:** While the chain time is behind after a reset, the sender of a block with another parent is not banned.
