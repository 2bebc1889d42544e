# A paused validator returned replaced votes, which stopped the continued chain

- **Found by:** a model that tested the recovery of a network (fourth-operator-5).
- **Symptom:** A validator was frozen during a restore, and halted when it resumed. Before that, others logged a rolled-back vote log and stopped voting for good.
- **Cause:** It still held their latest votes of the replaced branch, and votes have no date.
- **Fix:** Once the chain has continued after a reset, a voting validator ignores its own votes above the current height. After a true rollback such a vote implies a higher
  final block, which stops its voting too, and whose successors show its acknowledgements.
- **Test:** `own_vote_above_the_continued_chain_stops_no_voting_validator`, seen failing.
- **Limit:** A starting validator still believes such a vote, since that is how it recognizes an old disk, and so does one at exactly that height. It then votes again once
  the others have passed it, or after another reset.
- **Cost:** After a reset, a validator that is resumed with old memory learns that from its peers' heads, and no longer from a lagging peer's copy of its vote.
