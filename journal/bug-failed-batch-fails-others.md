# One failed batch of leaves failed the others

Found by a model that tested the SDKs' check of closed recipients, before its release. With a round trip of 250 ms and one refused batch of 12, the SDK read 6,144 accounts singly, in 121 s.

**Cause.** It read the failed batch's accounts in the loop that consumed the stream of batches. The other seven were not polled meanwhile, so their deadlines passed, and each was read singly in turn.

**Fix.** Each batch falls back within its own future: 1,024 single reads, in 21 s. Deferring all fallbacks to the end would instead delay the error of an outage by 15 s for every eight batches.

**Tests.** `test_refused_batch_of_leaves_delays_no_other`. `test_lying_node_omits_no_closure` had lied only on a route that the SDK no longer asks, and had stopped comparing the whole result. It now
does compare it, and also substitutes another account's leaf.

**Cost.** Without the route, a client has up to 128 concurrent reads instead of 16.
