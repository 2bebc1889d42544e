# Reset validators could not fetch a survivor's blocks across a change

- **Found by:** a model that tested the handling of replaced branches (third-branch-2).
- **How it showed:** Three restored and reset validators stayed at the backup's height 44 beside an intact one at 209, whose later blocks contained a change. A second
  reset printed "gives up blocks 45 to 81", and replaced 45 to 209.
- **Cause:** A regression of [the filter for lost changes](bug-lost-change-stops-reset-validators.md). Over four snapshot intervals ahead, the survivor answered with a checkpoint
  of the next epoch, whose proof the others refused. They had verified only the epoch's end, so the reset named that height.
- **Fix:** While the missing head is an epoch end with a refused proof, block sync asks for a replay (`must_replay_blocks`). The node learns the epoch from its own chain.
  `unsafe-reset-votes` says that it also gives up the peer's later blocks.
- **Test:** `reset_validator_requests_a_replay_while_it_refuses_the_proof_of_the_missing_epoch_end`.
- **Cost:** Such a node replays every block through that end.
- **A pruned survivor** has only the checkpoint. Until its chain has continued, a validator that waits for that end now takes the proof from a validator that sends
  such a checkpoint (`reset_validator_learns_the_epoch_of_a_survivor_that_has_pruned_the_missing_blocks`, seen failing). That sender has already stopped it, and the
  same second reset discards the proof. On real processes, this and a copy of `genesis.epochs.json` both led to the survivor's head.
- **Limit:** With or without a change, a shard runs at that head only if its chunks, or a certified snapshot and the later chunks, have survived too.
