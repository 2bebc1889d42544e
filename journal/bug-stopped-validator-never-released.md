# A removed validator that is gone for good may never be released (open)

- **Found by:** the model that fixed the [early release](bug-release-before-history-handover.md), by reading.
- **How it shows:** A replica of the validator's shard has a gap that no node can fill. The validator's key stays
  admitted, and that history stays retryable instead of `not_retained`.
- **Cause:** A replica with a gap confirms only once the retired validator has answered that it lacks those heights too.
  A stopped one never answers.
- **Not fixed:** A timeout would release a validator that has the only copy and is merely offline.
- **Workaround:** Restore the history, or set `protocol.retention_start_height` above the gap.
- **Test:** `history_that_no_node_has_does_not_prevent_the_release_of_a_stopped_validator`, expected to fail.
