# A read barrier in one round trip

**Problem.** A new client knows no height, so its first read waits for a barrier. A validator proved that with its own acknowledgement in
a later block, which takes 1 to 2 blocks: `basalt balance` was slower than a transfer. An observer's query of heads bounded only `h + 1`, so it waited for a block too.

| Option | Result |
|---|---|
| Skip the barrier in the wallet, or store the last height in a file | A read could miss a payment that another machine has confirmed |
| Accept a head whose timestamp is under one interval old | Makes P5 depend on clocks, and held blocks have old timestamps |
| Find the validator's own precommit in the next commit | Unsound: a faulty peer can add a fresh precommit to an old commit |
| **Ask a quorum whether it has precommitted the next height** | Chosen. Every commit shares an honest signer with that quorum, so the bound is usually the head itself |

A query costs two messages per validator. If each of 800 validators sent one a second, each would handle 3,200 more packets a second.
Validators therefore share a budget of 10,000 queries a second, and the acknowledgement answers the reads in between. That is one query in 200 ms for up to 44
validators, and in 64 s for 800. Observers query every 200 ms, as before.

## A budget by demand

**Problem.** With 800 validators, the fixed share of one query in 64 s left every read to the acknowledgement: a median of 1.6 s on the reference network.
On loopback, five reads in a row took 200 ms each, the minimum interval, after 50 ms of collection in the gateway.

**Roofline.** Without a clock, a barrier must hear from a quorum after the read arrived, so one round trip costs about 1,600 messages with 800 validators.
All 800 cannot have that. Usually few serve new clients.

| Option | Result |
|---|---|
| Use another node's probe | Unsound: replies are not signed |
| Sign one aggregated probe for all waiting nodes | Not built. Two round trips, and the cost of a further vote phase for each |
| Ask only the largest validators | Not built. It about halves the queries, but the small ones would no longer see the load |
| Leases from the block interval | Makes P5 depend on clocks |
| **Share the same 10,000 queries a second by demand** | Chosen. Every validator receives every probe, so each knows the total without a further message |

A validator that finds the budget used backs off for a random time around its fixed share, so the waiting ones do not probe together. With 800 validators the
budget is 12.5 probes a second, or about 50 messages a second for each validator (computed). Three faulty validators can use it up, which restores the earlier latency.
The minimum interval is now 10 ms up to 20 validators and still 200 ms from 400, and the gateway starts the first barrier at once.

In the simulator with 104 validators, reads at 8 of them end within 450 ms. With reads at all of them every 200 ms, the queries stay within the budget.

**That was not enough on the reference network.** With steady reads at all 800 validators, the probes used the whole budget: 209 of a machine's 1,430 messages a second,
about 100 ms of its CPU time each second, for 2 to 5% of the barrier reads. Above 100 validators, each read now also counts against the validator's equal share, whether or
not it causes a probe. After 8 reads beyond that share the validator stops probing until its reads have been rare for two shares, or 128 s with 800 validators. In the simulator,
steady reads at 104 validators cause no query after their first 3 s. One round trip under steady reads therefore needs an observer.
