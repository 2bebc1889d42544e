# A node of 0.3.0 can stay syncing during the upgrade

- **Found by:** a model that tested the fixes in mixed networks (recheck-core-5).
- **Symptom:** A validator of 0.3.0 that was down at the activation of version 4 stayed in `syncing_blocks`, and never reported
  `outdated_release`. Upgrading the node ends either state.
- **Cause:** An answer held blocks of both versions, and 0.3.0 drops a message that it cannot decode.
- **Fix:** Each message has the blocks of one version.
- **Test:** `sends_the_blocks_of_each_protocol_version_in_a_message_of_their_own`.
- **Cost:** A node that catches up across an activation may send one more request.
- **Still open:** A node that is over four snapshot intervals behind asks for a checkpoint, and cannot decode one of version 4. Withholding that
  would make every new node replay all earlier blocks, since the protocol does not know a peer's release. No test shows this, because it
  needs the binary of 0.3.0.
