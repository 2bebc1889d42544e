# An unused id in a gap of the history makes older ids unknown (open)

- **Found by:** a model that fixed the gateway's look-ups, by reading.
- **How it shows:** In one `POST /v1/payments/status`, an old unused id whose window no node retains makes the older
  unused ids of its shard `unknown`, although each is `expired` when it is looked up alone.
- **Cause:** `add_past_absences` starts with the newest id and stops at the first failure. That assumes that history is
  missing only at its start.
- **Workaround:** Look up the `unknown` ids one by one.
- **Test:** `unused_id_in_a_gap_of_the_history_leaves_older_ids_of_its_request_decided`, expected to fail.
