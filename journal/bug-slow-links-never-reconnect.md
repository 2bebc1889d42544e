# Validators never reconnected over links with a round trip above 1.9 s

**Found by** a model that tested the core over slow links.

**Symptom.** Established connections worked at 2 s, but one restart halted the chain.

**Cause.** Every dial gave its first answer a fixed 1.9 s, and its QUIC handshake 4 s. The probe for isolation had a fixed 300 ms.

**Fix.** A probe that times out keeps listening in the background, up to 8 s. The next dial waits twice as long as the latest answer took, and its
handshake gets two such round trips more. The probe for isolation waits for twice the shortest known round trip. A timeout that grows with each failure was the
alternative, but it would delay every reconnection after a partition.

A query between gateways had a fixed 2 s too. It now gets the round trip of a peer that answers its pings late in addition.

**Tests.** `timeout_follows_the_time_of_the_latest_answer` and `reads_a_balance_over_links_whose_round_trip_exceeds_the_query_timeout`.
No test covers the probe for isolation.

**Cost.** A slow peer, which is asked last, can hold a query for up to 8 s longer.
