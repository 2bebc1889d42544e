# A dead shard had all its replicas online

Found by a model that tested the status page in a browser.

**Symptom.** For a second after a shard stalled, the page said "Replicas online: 4 of 4".

**Cause.** A stall and a missing validator both take four blocks, but a block holds the acknowledgements of its parent.

**Fix.** A stalled shard's replica is offline once two blocks lack its acknowledgement.

**Tests.** `test_stalled_shard_counts_replicas_that_have_just_stopped`.

**Cost.** None.
