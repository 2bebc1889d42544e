# Replicas could falsify a routed listing

**Found by.** A model that reproduced the known issues (the routing node's share of known-11).

**How it showed.** A faulty replica could omit entries and events, and falsify balances, behind an honest node. After a first
fix, which compared each page with a second node's, two replicas could, or one among silent ones.

**Cause.** The node checked only that each listed entry was in its chunk.

**Fix.** A page must have exactly the events of each chunk that it touches. Shard streams, and up to 128 heights of an account's
stream, are proved by all their chunks and no longer compared. Other pages, and anchors, must connect proved balances.

**Last fix.** One replica still passed if the others were silent or stopped, or if they lacked only the start of a page of events, and
one archive confirmed itself through two relays. A page now needs an independent second node, or the answer of every other
node that it lacks those heights. Without either, it is cut to 1,024 heights and proved by every chunk of those.

**Rejected.** Refusing such a page would leave a shard with one running replica without statements. Reading every chunk also for
the only archive would make its statement of one year download 31 million blocks and chunks, without any fault.

**Open.** Two nodes that agree, or the only node that can list some heights, can omit whole heights whose amounts cancel, which
includes declines and key rotations, and falsify an end without a retained state. [Only every chunk](bug-one-node-falsifies-listing.md)
could show that. A former replica that cannot continue from the query's anchor counts as lacking the heights.

**Test.** `cross_check.rs` in the gateway's `api` tests, above all `one_replica_among_unavailable_ones_cannot_omit_entries_that_cancel`.
`two_replicas_cannot_omit_entries_that_cancel` and `only_archive_cannot_omit_entries_that_cancel` are expected to fail.

**Cost.** Up to two past states for each routed statement page. A routed stream of an account downloads each new chunk of its shard.
The comparison takes a round trip, or 2 s if all other replicas are silent. While only one available node has the heights and
another node that could have them is down, a routed listing reads every block and chunk of its period.
