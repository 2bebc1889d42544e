# An unused id in a gap of the history made older ids unknown

- **Found by:** a model that fixed the gateway's look-ups, by reading.
- **How it showed:** In one `POST /v1/payments/status`, an old unused id whose window no node retains made the older
  unused ids of its shard `unknown`, although each was `expired` when it was looked up alone.
- **Cause:** `add_past_absences` started with the newest id and stopped at the first failure. That assumes that history is
  missing only at its start.
- **Fix:** After a failure, the node asks for a set that decides any of the ids, and the replica skips its own gaps.
  Trying the ids one by one would take a search of all replicas for each of 4,096.
- **Test:** `unused_id_in_a_gap_of_the_history_leaves_older_ids_of_its_request_decided`.
- **Cost:** One further search. The query is new, so while a replica runs 0.3.0, a request with several pruned ids and no
  decided one gets a retryable error instead of `unknown`.
