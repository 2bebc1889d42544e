# A removed validator was released with the only copy of old history

- **Found by:** a model that tested history on processes.
- **How it showed:** One validator kept everything, and the others 100 blocks. Within a minute of its removal it was released, and
  old statements became `not_retained`. No command warned.
- **Cause:** A `HistoryReport` describes only its sender's retention window, and the release compared only its upper end. The
  checks for rotations and former replicas compared retentions, but the former ignored removals.
- **Fix:** The accepting node runs a removal through the comparison of rotations, with the others' windows counted as complete,
  since they backfill before the release. That check can be skipped or outdated, so the release has its own. Each node adds
  `RetentionBlocks` to its reports, and the retired validator is asked too. One confirming validator must satisfy `keeps_copy`,
  the rule of former replicas. A retired key that waits for this is restricted after 300 intervals to supplying history, so a thief who
  claims a long retention reads nothing.
- **Rejected:** Probing the retired validator with backfill requests below the own window, which needs no new message. Logs are
  pruned in whole files, so a node with the same retention has such records too.
- **Failed attempt:** The first fix assumed that a validator that is silent for 32 intervals has the others' retention, so that the
  removal of a dead machine would not keep pruned heights retryable. Another model then lost the only copy of a validator that was
  down during its removal. A silent validator now counts as one that keeps everything, and `is_gone` ends the retries.
- **Remaining limit:** A stated retention is kept only in memory. Release 0.5.0 states none, and ignores the message.
- **Test:** `removed_validator_with_the_longest_retention_is_released_only_once_another_has_it`,
  `refuses_to_remove_only_a_replica_whose_history_no_other_would_backfill`,
  `validator_that_is_down_during_its_removal_is_not_released_while_the_others_prune`.
- **Cost:** One message of 9 bytes with each report. On a network with a retention, a silent validator is only restricted, and never released.
