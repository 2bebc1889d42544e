# A missed validator or running observer with a higher replaced head never halted

- **Found by:** a model that tested the recovery of a network (fourth-operator-2).
- **Symptom:** It answered `credited` for replaced payments, with proofs and without `min_height`, while it reached every validator.
- **Cause:** Only a starting observer checked its head. The validators' heads were of an ended epoch, or at heights that the node had pruned, so none was a conflict.
- **Fix:** Any node checks its head, and withholds its blocks, once a third of stake reports that the chain has continued after a reset below that head and dated after it.
  Validators add that report to their answer to such a head. In the check, a lower block with a later time counts as another block. A reset validator that finds
  later votes of its own has replayed a survivor's blocks, and stops reporting a continued chain.
- **Tests:** `missed_validator_that_has_pruned_the_heads_of_the_others_answers_no_read`, `survivor_withholds_its_blocks_after_a_reported_reset_until_its_head_is_confirmed` and
  `reset_validator_that_finds_a_later_vote_of_its_own_reports_no_continued_chain`, seen failing.
- **Cost:** While the chain time is behind, a node that has not yet learned of the reset can refuse reads for one round trip.
