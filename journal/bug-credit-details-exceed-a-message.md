# No routed listing passed a hot account's backlog

**Found by.** A model that checked records of clients' requests under faults (history-3, and the gateway's share of
history-4).

**How it showed.** After one chunk credited over 8 MiB of transfers, nodes without the shard failed at that height for
good.

**Cause.** The credit details, which no rule bounds, were sent in one reply.

**Fix.** They are paged by batch, and each batch is verified on arrival. The progress outlasts a cancelled request. The
first page is the query of 0.3.0, so mixed networks work as before. Routed snapshot parts are paged likewise. A replica
keeps only one page of entries in memory.

**Test.** `routes_a_statement_whose_credit_details_exceed_one_message` in the gateway's `api` tests.

The backfill's answer with such details is dropped too, but that is no bug: after any request without progress, the replica
fetches the details batch by batch. `credit_details_that_exceed_a_message_are_backfilled_by_batch` shows that.

**Cost.** A routing node holds the details of up to 8 chunks in memory.
