# A missed node stopped a restored chain while the chain time was behind

- **Found by:** a model that tested the recovery of a network (third-branch-3).
- **Symptom:** After an outage of two hours and a restore, an observer or a validator with a higher replaced head stopped every validator, also after it had halted.
- **Cause:** A higher block counted as replaced only if it was older than the own head. While the time is behind, both branches continue from the backup's timestamp.
- **Fix:** Once the chain has continued, a voting validator ignores every higher block that is dated before the reset. A starting one may have an old disk, or be
  replaying a survivor's blocks, so it waits while a peer repeats that block. Nobody relays it, so the wait ends 7 s after its holder has halted.
- **Failed attempt:** A peer withdrew its head by reporting a conflict. A validator with a lost change reports none, and a relayed head was never withdrawn.
- **Tests:** `higher_replaced_head_stops_no_voting_validator_while_the_chain_time_is_behind` and
  `starting_validator_waits_for_a_higher_head_from_before_the_reset_while_a_peer_repeats_it`, seen failing.
- **Cost:** In that period, a quorum on old disks can replace empty blocks that only a late node holds, [which then halts](bug-fork-excused-while-time-is-behind.md).
