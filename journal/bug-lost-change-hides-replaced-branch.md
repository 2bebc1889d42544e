# A gateway with the blocks of a lost change never halted

- **Found by:** a model that tested the recovery procedures (procedure-2).
- **How it showed:** The gateway banned all validators, and reported replaced payments as `credited`.
- **Cause:** Its latest epoch was the lost one, so the running chain's headers were of an ended epoch, whose commits prove nothing.
- **Fix:** A starting observer [checks its head](bug-halted-node-serves-replaced-blocks.md) by stake, which needs no commit. A running node starts that check once a third of stake has
  contradicted it with such headers, and does not ban their senders.
- **Rejected:** Believing a commit whose signers keep a third of the latest stake. Leaked keys can complete the commit of a block that honest validators only precommitted.
- **Test:** `running_observer_with_a_lost_change_halts_once_a_third_of_stake_contradicts_it`.
- **Cost:** None on the chain's own branch.
