# Expired ids of light senders kept chunks empty

- **Found by:** a model that tested the mempool (third-pool-1).
- **How it showed:** After a halt longer than the id window, with one pending payment from each of 180,000 senders, a shard with 12 replicas built 63 or more empty chunks.
- **Cause:** The pool indexed only the payment ids of heavy senders. The others were the oldest and cheapest candidates, and each replica dropped only 1.25 budgets of them when it produced.
- **Fix:** The index holds every payment id, so expired ids and repeats of an executed id leave after each chunk. No scan of the backlog is needed.
- **Test:** `expired_ids_of_light_senders_do_not_delay_a_new_payment`. Two existing tests no longer allow a sender's first 16 ids to stay.
- **Cost:** One B-tree insertion, range lookup and removal for each payment of a light sender. It was not measured.
