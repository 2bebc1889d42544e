# Valid transfers made a snapshot part too large to send

**Found by** a model that tested under stress (stress-1), and by one that tested faulty validators (byzantine-1).

**Symptom.** After 1,060 accounts of one part had each used 1,024 sparse nonces, the part had 10.9 MB. Every node dropped it
without a log line, so a wiped replica never synced, and in larger networks no snapshot was certified again.

**Cause.** A part has 4,096 accounts whatever their size, and was sent as one message of at most 10 MiB.

**Fix.** A part of over 1 MiB is announced by its size, fetched in ranges of 1 MiB from one source, and verified whole. No stored
format changes, so chains that already have such parts recover. Each range has its own timeout, which also helps on slow links.
The ordinary requests to other sources continue, so a false announcement cannot delay an ordinary part. Smaller parts in the
snapshot format were rejected, because the number of parts is in the validity rules of snapshot cycles.

An answer with the credit batches of several full chunks had the same fault, and is now split into messages. The transport logs a
message that it drops for its size.

**Tests.** `parts_above_the_message_limit_are_certified_and_restore_replicas` in the simulator, the tests of `large_part.rs`
with a part of over 40 MiB, and `splits_the_batches_of_two_full_chunks_into_two_messages`.

**Cost.** Peer protocol 5. Only the first range of a part verifies its checksum on the server. Before version 4, a part that fits a message
is [sent whole](bug-old-part-size-during-the-upgrade.md), also to an upgraded node.
