# Answers from before a removal counted as answers since

Found by a model that attacked the rule of [gone validators](limits-of-the-last-copy.md).

- **Symptom.** After any earlier removal, history that only a dead and removed validator had stayed `history_unavailable`, until the answering node restarted.
- **Cause.** One map had every validator's latest `RetentionBlocks`, which all send during any handover. It also served as the evidence of an answer since the removal.
  That was wrong in two more ways. A running validator of 0.5.0 never sends that message, and so was gone. And an outdated retention could release a validator that had since kept more.
- **Fix.** Retired validators have their own map. Any message after the removal makes an entry, and only a retention stated after the removal counts.
  Counting only `HistoryReports` was rejected: a validator that ran at its removal, and stopped before the first request, would be gone.
- **Failed attempt.** The first version observed only messages from the network, so a retired node missed its own retention, and did not release itself.
- **Tests.** `answers_before_its_removal_neither_release_a_validator_nor_keep_it_awaited` and `running_validator_that_states_no_retention_is_not_gone`.
- **Cost.** One set look-up for each message. A validator that stops soon after its removal is awaited until the node restarts.
