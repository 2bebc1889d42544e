# Silent nodes used up the deadline of every read

Found by a model that tested the clients (api-11).

- **Symptom.** With one healthy and five paused nodes, each read failed after 15 s.
- **Cause.** The request for a second head asked the silent nodes one at a time, and waited for their timeouts.
- **Fix.** A comparison doubles its concurrent requests at each hedge. With one answer it ends after the request
  timeout, or half of its time. Nodes that miss the poll for epochs rank last.
- **Test.** `one_healthy_node_among_paused_ones_leaves_half_of_the_time` and
  `test_reads_from_one_healthy_node_among_silent_ones`.
- **Cost.** Such a read still takes 5 s, or 10 s if it also polls for epochs.
