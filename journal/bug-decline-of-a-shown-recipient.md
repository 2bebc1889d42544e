# A transfer to an account that a read had shown was declined as `unknown_recipient`

**Found by** a model that reproduced the documented caveats on processes, with slow links to one shard's replicas.

**Cause.** A chunk checks recipients at its parent block, and stays includable for two more. A lagging replica admitted the transfer into a chunk that
predated the opening. Only the status of an opening was delayed, not reads or events.

**Fix.** The gateway sends a transaction to a replica only once each of its recipients that exists did so two blocks before the head. If a recipient does not
exist at its head, it first passes the read barrier, so that a stale gateway cannot miss the opening. A failed wait is a retryable `node_behind`. Such transactions
have their own query, so the others of a batch do not wait.

**Options.** Delaying account reads would miss events, statements and account counts, and would slow every first read. A `min_height` for the replica does not
help, because a producer that is further behind can get a copy.

**Cost.** A transfer to an account that is under two blocks old waits at most two blocks, and one to an unknown account waits for a barrier. For two blocks after a
node's start, every account that is not in the genesis counts as new. Other transfers pay one comparison for each recipient.

**Tests.** `delays_a_transfer_until_no_includable_chunk_predates_its_recipient` and `submits_a_transfer_to_an_unknown_recipient_only_after_the_read_barrier`.
