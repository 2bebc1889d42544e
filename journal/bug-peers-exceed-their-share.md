# One peer's queries and messages took a node's memory, permits or execution thread

Found by a model that tested faulty peers with a patched node.

| Symptom | Cause | Fix |
|---|---|---|
| A query of 74 bytes loaded a second copy of a replica's state | The peer's summary decided how much may be loaded | The summary must equal that of a stored chunk or snapshot |
| An observer's unanswered relayed pings made validators refuse most routed reads | They held the permits of outgoing queries, whose queue is fair only among waiters | Relayed queries have their own permits. Of those and of incoming queries, a peer may hold as many as it leaves free |
| A false list of 4.5 million observers made requests hang for 45 s | Neither the list nor the number of `not_retained` answers had a limit | A list has at most 1,024. A search waits 3 s for each relay, then counts its other observers as unreachable and penalizes it |
| Messages of 10 MiB took an idle validator to 850 MB | Lists without a bound grew 20 times when decoded, and buffers counted encoded bytes | Routes, transfers and a chunk's lists are bounded when decoded. Buffers estimate decoded bytes. An includable chunk is kept only if it could fit a witness |
| Replicas executed an invented chunk with 1.7 million credits, and their shard missed blocks | Early execution checked only the header | It also skips a chunk whose accounts would usually need twice the largest witness |

The two checks of a chunk are estimates, so they ban nobody. A valid chunk that fails one is fetched or executed after its block. That is also why
they do not compare batches with the inbox: with the size bounded, an invented chunk costs about what a valid one from the same producer could.

**Tests.** `faulty_peers.rs` of the gateway, the tests of `peer_pool.rs` and `early_messages.rs`, and
`early_execution_refuses_a_body_that_no_witness_could_have`.

**Remains.** While one message of 10 MiB is decoded, it can still take about 160 MB, because a message may have several chunks or batches.

**Cost.** A peer beyond its share gets `overloaded` at once instead of after 2 s. A relay whose observers together take over 3 s prevents a final `not_retained`.
