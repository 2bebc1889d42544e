# Overload on busy cores collapsed throughput, and delayed freezes

**Found by** models that tested limits and the public promises. With eight validators on one core and three times the carried rate, 22 to 73% of that rate remained. A freeze got
`shard_unavailable`, and applied after 14 s. The backlog of a 30 s halt could keep growing.

**Causes.** The first guess was the event loop's ranking of the whole pool. With the pool limited by its real capacity (`operation-costs.md`), one run still kept only 69%, and `perf` showed no
mempool symbol above 1%. The job metrics showed the rest:

1. A replica queued up to 32,768 transactions for its background lane, where they waited about 10 s. The gateway gave up after 4 s, and sent each batch to further replicas. Of 80 peer queries a second, 60 were lost, and
   replicas accepted 1.5 to 2.5 times what executed.
2. A freeze waited in that queue, and the gateway merged it with other requests.
3. Each turn cloned and filtered every unverified copy, and omitted the middle of a queue even if it had a freeze.

**Fixes.**

1. Each finished batch shows how much the lane verifies in a second. A client's batch is refused at once while those of its size class and below exceed that.
2. The gateway sends freezes in a query of their own, and the verifier has a reserved quota for such queries at the priority of witnesses. Anyone can claim urgency, so the quota is about 700 freezes.
   It is not divided among clients, because a replica does not know them. A freeze that finds it full takes the ordinary path.
3. A turn reads only both ends of each queue, and up to 256 freezes between them.

**Results,** on a machine whose cores also ran compilers.

| Case | Result |
|---|---|
| Three times the carried rate | 2,058/s after 1,732/s, and 2,746/s after 1,484/s. Larger chunks amortize more, and the carried rates were probably lowered by other processes |
| Freezes at 20,000 offered transfers/s | Median 1.8 s, one run |
| A halt of 30 s at 3,000/s, which used 1.49 of 2 cores | 4,156/s afterwards, and 6,058 pending after 120 s, against 6,795 before the halt. One run |

**Failed attempt.** The first limit counted all batches together. One 4 MiB batch then closed the verifier, and the abuse test's honest client got 234 refusals. Hence the size classes.

**Not done.** The ranking is still recomputed for each selection. Its work is bounded by the pool, which is 3 to 9 chunks, not by one chunk. An incremental one would need an index by age and one by
a class that changes whenever an earlier transaction of the sender leaves, and the profile did not justify that. The time until latency is normal after an overload was not measured.

**Cost.** On starved cores, a client gets a refusal and a retry where it used to wait.

**Tests.** `queue_of_clients_shrinks_to_one_second_of_work_on_busy_cores_and_grows_again` and `freeze_has_capacity_and_priority_while_a_flood_fills_the_verifier` in `verification.rs`, and
`producer_checks_a_freeze_in_the_middle_of_a_long_queue_of_copies`.
