# An index record could abort the node

**Found by.** A model that read the source (Core 19).

**How it showed.** A record with a valid checksum and a transaction index beyond its chunk caused a panic.

**Cause.** The index was not checked.

**Fix.** The segment is deleted and rebuilt, and the query fails retryably.

**Test.** `rebuilds_an_index_segment_that_names_a_transaction_beyond_its_chunk` in the gateway's `api` tests.

**Cost.** None.
