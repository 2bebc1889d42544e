# A missed node stopped a restored chain while the chain time was behind

- **Found by:** a model that tested the recovery of a network (third-branch-3). **Open for a missed validator.**
- **Symptom:** After an outage of two hours and a restore, an observer with a higher replaced head stopped every validator, also after it had halted.
- **Cause:** A higher block counts as replaced if it is older than the own head. While the time is behind, both branches continue from the backup's timestamp.
- **Fix:** A peer that reports a conflict with a replaced block withdraws its head. An observer does so through the check at its start.
- **Not fixed:** A validator that was neither restored nor reset makes no such check. Ignoring every higher block from before the reset would also hide those of
  the continued chain, and with them a rollback.
- **Test:** `stops_waiting_for_a_higher_head_once_its_sender_shows_a_replaced_block`, seen failing. `higher_replaced_head_stops_no_validator_while_the_chain_time_is_behind` is expected to fail.
- **Cost:** After a reset, a faulty peer can displace another's higher head and withdraw its own, until the other sends its head again.
