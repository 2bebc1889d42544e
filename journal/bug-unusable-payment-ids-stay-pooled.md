# Unusable payment ids stayed in the mempool

- **Found by** a model that followed a lead of core-1, in the mempool's tests. It was not run on real processes.
- **Symptom.** Of 3,000 transfers with one payment id, or with ids that left their window, all stayed pooled after they had become unusable. Like
  [sparse nonces](bug-sparse-nonce-burst.md), they count in the backlog of their destination, which all senders share.
- **Cause.** A replica found them only among the candidates of its own next chunk.
- **Fix.** The payments of senders with 16 or more pending ones are indexed by id. An executed id removes its repeats, and each chunk removes the ids that have expired.
- **Tests.** `repeats_of_an_id_leave_the_pool_when_another_producer_executes_it` and `ids_leave_the_pool_when_they_leave_their_window`.
- **Cost.** One entry of a B-tree for each such payment.

The other lead is no bug: `backlog_for_a_stalled_destination_does_not_delay_a_burst_for_another` passes without a change.
