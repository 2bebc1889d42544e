# A node of 0.3.0 can stay syncing during the upgrade

- **Found by:** a model that tested the fixes in mixed networks (recheck-core-5).
- **Symptom:** A validator of 0.3.0 that was down at the activation of version 4 stayed in `syncing_blocks`, and never reported
  `outdated_release`. Upgrading the node ends either state.
- **Cause:** An answer held blocks of both versions, and 0.3.0 drops a message that it cannot decode.
- **Fix:** Each message has the blocks of one version.
- **Test:** `sends_the_blocks_of_each_protocol_version_in_a_message_of_their_own`.
- **Cost:** A node that catches up across an activation may send one more request.

## A node that is far behind

- **Cause:** A node that is over four snapshot intervals behind asks for a checkpoint, and 0.3.0 cannot decode one of version 4.
- **Fix:** The transport reports each peer's wire version. From version 4 on, a peer of wire version 4 gets blocks instead, replays up to the activation and halts there.
- **Tests:** `serves_blocks_instead_of_a_checkpoint_of_version_4_only_to_the_previous_release`, `serves_the_previous_release_its_next_block` and
  `reports_the_wire_version_of_the_latest_connection`. The tester's script, with a snapshot interval of 8 and a wait of 70 blocks, left the binary of 0.3.0 syncing
  before the fix. With it, the node halted over TCP and over QUIC.
- **Cost:** That node replays every block before the activation. Nothing changes between upgraded nodes.
- **Still open:** If all validators have pruned its next block, it gets a checkpoint of version 4 and stays syncing
  (`serves_the_previous_release_a_decodable_answer_after_pruning_its_next_block` is expected to fail). It halts only once its own head is the last block
  of version 3, so no answer can help after that block is pruned. Until then an older checkpoint could, which was not built.
