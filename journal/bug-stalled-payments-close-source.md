# Payments for a stalled shard closed their source shard

Found by a model that tested the mempool's fixes.

**Symptom.** With over 10,000 payments of 16 legs waiting for a stalled shard, idle accounts' local transfers were refused beside empty chunks.
**Cause.** A height of work was capped by the memory of all entries, including those that could not execute.

**Fix.** The cap omits the share of stalled destinations. Omitting everything without a grant was rejected on paper: clients can add payments to equal recipients without bound,
and would fill the pool. They cannot add any for a stalled shard. Forwarded ones are refused once only the memory reserved for class 0 remains.

**Test.** `payments_that_wait_for_a_stalled_shard_leave_their_source_open`. **Limit.** Until the destination counts as stalled, its payments still count.
