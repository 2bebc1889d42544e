# The proof of a lost change stopped all reset validators

- **Found by:** a model that tested the recovery procedures (procedure-1).
- **How it showed:** After a restore below a change, one missed gateway or one validator that was not reset gave the others the proof of that change. They saved it and
  waited for an epoch end that never came, also after that node had stopped.
- **Cause:** A node accepted every valid proof above its head. Only headers were compared with the reset.
- **Fix:** A node that knows of a reset takes an epoch end above the reset's height and dated before it only from a third of stake (`recovery/lost_epochs.rs`). It cannot refuse
  all such ends, because the continued chain's time can be behind. If the sender has shown a later block, that end counts as a higher head, so a second reset gives it up.
- **Tests:** `reset_validator_takes_an_epoch_end_from_before_the_reset_only_from_a_third_of_stake` and
  `reset_validator_waits_for_the_blocks_of_a_lost_change_until_they_are_given_up`.
- **Cost:** A node that is far behind such an end of the continued chain must ask a third of stake for the proof.
- **Limit:** The node with the lost proof stays stopped until its operator discards that. The tester's `validator` case also expects that node to be ready, which would need it to
  [drop a valid proof](bug-validator-of-a-lost-change.md). On real processes it served only blocks of the running chain, and voted after step 5. A node that starts beside it with an empty disk knows of no reset yet, and can take the proof too.
