# Replicas could falsify a routed listing

**Found by.** A model that reproduced the known issues (the routing node's share of known-11).

**How it showed.** A faulty replica could omit entries and events, and falsify balances, behind an honest node. After a first
fix, which compared each page with a second node's, two replicas could, or one among silent ones.

**Cause.** The node checked only that each listed entry was in its chunk.

**Fix.** A page must have exactly the events of each chunk that it touches. Shard streams, and up to 128 heights of an account's
stream, are proved by all their chunks and no longer compared. Other pages, and anchors, must connect proved balances.

**Open.** Those other pages can lack whole heights whose amounts cancel, which includes declines and key rotations, and an end
without a retained state is unproved. [Only every chunk](bug-one-node-falsifies-listing.md) could show that. Reading them all
would make a statement of one year download 31 million chunks, so the comparison stays for these pages. An observer cannot tell
whether two relays lead to one archive.

**Test.** `replicas_cannot_falsify_a_balance_or_omit_an_entry` and `replicas_cannot_omit_an_event` in the gateway's `api`
tests. `two_replicas_cannot_omit_entries_that_cancel` is expected to fail.

**Cost.** Up to two past states for each routed statement page, which fails retryably while one is unavailable. A routed
stream of an account downloads each new chunk of its shard. The comparison takes a round trip, or 2 s if all other replicas are silent.
