# Removed validators were released before their successors had the history

- **Found by:** a model that tested changes of validators (shards-4).
- **How it showed:** Removing the four replicas of a shard as the runbook said left thousands of heights on no connected
  node. No fault was needed.
- **Cause:** The release depended only on certified snapshots and pending credits. The backfill also asked a former
  replica in only one of four requests, and never asked a retired validator for blocks.
- **Fix:** Each node asks the validators how complete their history is, and releases a retired validator once all online
  replicas of its shards and two-thirds of stake for the blocks have confirmed. A replica whose gaps the retired
  validator cannot fill confirms too, or history that no node has would block every release. The release is stored, so a
  restart does not admit the key again. The backfill stays with a peer that fills its answers.
- **Rejected:** Delaying a learner's readiness until it has the history: the shard would lack replicas for days, and the
  learner would time out. Confirmations in blocks would need a new protocol version, and so leave chains unprotected
  until its activation.
- **Test:** `removed_validator_is_released_only_once_the_others_have_its_history`,
  `history_that_no_node_has_does_not_prevent_a_release`, `only_source_of_history_supplies_it_at_the_full_rate`.
- **Cost:** Two messages of wire version 5, and the file `data/released-validators`. A release takes as long as the
  backfill, a faulty replica can delay it, and it waits for the upgrade of 0.3.0 nodes. A retired key can read blocks
  for that long.
