# One replica could falsify a routed listing

**Found by.** A model that reproduced the known issues (the routing node's share of known-11).

**How it showed.** A faulty replica could omit entries and events, and falsify balances, behind an honest node.

**Cause.** Chunks prove only the entries that are listed.

**Fix.** Each page and each anchor is compared with a second node's. Proofs would cost a replay of a past state for each
page, and would not show omissions that cancel. A first version let a faulty validator confirm itself as the relay of an
archive. A page rests on one node if no other has its heights or answers within 2 s. An observer cannot tell whether two
relays lead to one archive.

**Test.** `one_replica_cannot_falsify_the_balances_of_a_statement`,
`one_replica_cannot_falsify_the_anchor_from_which_an_archive_continues`, `one_replica_cannot_omit_an_event` in the
gateway's `api` tests.

**Cost.** One further query and round trip for each routed page, and up to 2 s if all other replicas are silent. With
two replicas that differ, the listing is unavailable.
