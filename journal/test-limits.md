# Tests whose limits changed after e0a4eef2

A model that wrote none of the changes reviewed each test, and ran the earlier form of the simulator's tests on seeds 1 to 5.
*Restored*: the earlier form passes. *Mechanism*: the design changed on purpose, and the test checks no documented promise.

| Test | Commit | Verdict |
|---|---|---|
| `healthy_validator_gets_one_proposal_and_sends_few_pings`, 3 to 11 | f2787345, d7006998, 64eb4e49 | Mechanism. The probes of regions add 7.5; 10.61 are measured, so 11 stays |
| `budget_after_a_late_chunk…`, 5/4 to 7/4 | f990ea90 | Mechanism. The budget counts the next lead; the largest ratio is 1.37, so the limit is now 3/2 |
| `slow_replacement…`, 450 to 800 ms | 252b0740 | Mechanism. The target is later; 650 ms leaves the budget too high on seed 2, so the delay is now 700 ms |
| `proposers_that_omit_timely_chunks…` | e79f34c7 | Mechanism. An idle budget is below the maximum. Added: it ends above 1/8 of the maximum |
| `chain_includes_every_chunk_at_the_highest_bias_level` | e79f34c7 | Mechanism. Inclusion and the 88 seats are checked as before. 70 to 86% of manifests have independent seats, so the limit rises from 1/3 to 3/5 |
| `region_that_cannot_send…` | f2787345 | Restored with four regions, beside one region |
| `omitted_acknowledgements_and_ignored_pings…` | f2787345 | Restored with four regions, beside one region |
| `halt_isolates_nobody` | f2787345 | Mechanism, visible to users. If three of four regions stop, the fourth cannot tell that from its own cut, and refuses with the retryable `node_behind`. Both other kinds of halt are tested as before |
| `heights_are_normal…mtu_falls`, +5 ms | eef3558d | Mechanism. The limit is relative to a normal latency that fell to 3 ms; 22 ms are measured and allowed |
| `resends_an_accepted_transfer…`, 2 to 6 failovers | 189b0376 | Mechanism of the load generator. The count is exact |
| `saturated_ring_of_shards_drains` | 72975009 | Restored. Refusals are 47 to 65% and 235 to 253% of accepted transactions, for limits of 30 and 200% |
| `backlog_whose_copies_are_lost_is_resent`, chunks 4 times as large | d0941726 | Mechanism. With the earlier size, two seeds admit too few transfers for the unchanged precondition of 100 |
| Unit tests of `chunk/planner` | 252b0740 and later | Mechanism; read, not rerun. The deleted tests are of deleted rules, the new ones compare exact values, and those of convergence and of false reports keep their tolerances |

`coalition_cannot_flood_the_network_through_honest_relays` is not part of this review.
