# A backlog waits at the replicas that accepted it

**Reverted.** The commit "Let a backlog wait at the replicas that accepted it" (16985ce4) has this design. On seed 4 of `overload_gives_steady_blocks`, with slow host links, it raised the
maximum latency from 6.5 to 10.4 s and the p99 from 4.5 to 5.9 s, for an unknown cause. It saved a third of the verifications, but neither the rate nor the drain clearly improved.

**Problem.** A replica sent each transaction that missed its first chunk to all replicas. In a backlog every transaction misses it, so all replicas verified
and pooled it instead of three. [Earlier attempts](bug-backlog-never-drains.md) only removed resends.

## Design

It is local policy. It starts with version 5, because it needs `Message::Backlog`, which 0.4.0 does not know.

- The *owner* is the replica that accepted the transaction. While its transactions fit its share, it forwards them as before.
- A miss of the first chunk without a backlog still causes a broadcast, so a lost producer costs what it did. In a backlog, the transaction gets its second producer and then waits at the owner.
- The owners together keep 1.5 chunks at producers, and one more while a timely chunk is in progress. Each selects with the producer's own function, which keeps fairness between senders.
- Owners report bytes by cost class and transfers by destination. A share is the larger of the max-min and the proportional one. Admission counts no report above the replica's own backlog.
- Gateways give most transactions to two replicas. Reports therefore state which fraction of the last chunk the owner had, and the sum of those fractions divides all totals.
- A standby in another region stores unverified copies. After 600 ms without the owner's heartbeat, it verifies and broadcasts them.
- Producers keep their copies after their turn. Dropping them would only make a later resend cost another verification.

## Measurements

All are in the simulator's virtual time, on 12 reference hosts, with rates for 64 shards. The simulator charges nothing for each admitted signature, so these runs
added 25 µs. Clients resend after 3 s to a random replica, or to the same one where the table says so. Bytes are forwarding, reports and multicast, which includes chunk bodies.
The baseline is the same binary with holding disabled, so it has the alternation of origins. Only the last row has the proportional share.

| Case | Broadcast | Owners |
|---|---|---|
| 25,000/s with a second copy: verifications, bytes, credit p99 | 3.85, 1,124, 1.82 s | The same |
| 90,000/s offered, seeds 0 to 2: verifications | 9.4, 9.4, 10.1 | 6.2, 6.2, 6.4 |
| Bytes | 2,065, 2,058, 2,153 | 1,472, 1,447, 1,573 |
| Finalized thousands/s | 62.1, 61.8, 58.4 | 63.3, 62.4, 59.3 |
| Credit p99, s | 9.6, 9.7, 9.9 | 10.1, 10.2, 10.4 |
| Seed 0 with resends to the same replica: verifications, rate | 9.3, 61,600 | 5.0, 65,800 |
| A region lost at 20,000/s: verifications, credit p99 | 7.1, 6.2 s | 5.3, 5.5 s |
| A tenth of the hosts lost at 22,000/s: credit p99 | 2.01 s | 2.01 s |
| A halt of 10 s at 42,000/s, seeds 0 to 2: simulated transfers pending 40 s later | 1,492, 2,461, 2,436 | 1,499, 2,433, 2,120 |
| The same with resends to the same replica | 977, 1,641, 1,290 | 854, 1,290, 1,046 |
| Seeds 0 and 1 with random resends and the proportional share | 1,492, 2,461 | 1,193, 2,772 |

About 400 are pending without a backlog, so **no run had drained after 40 s**. Verifications fall by a third, but the rate and the drain change by about their noise:
in the simulator, witnesses take nearly all CPU time. Real processes, where admission costs more, were not measured.

## Each step, at 90,000/s with seed 0

| Step | Verifications with random resends | With resends to the same replica |
|---|---|---|
| Broadcast | 9.7 | 8.9 |
| Shares of the pool's estimate of a chunk, reports and a standby | 9.7 | 7.5 |
| That estimate scaled by the last chunk, of which credits take about half | 7.9 | 6.6 |
| A heartbeat instead of absence by heights | | 6.2 |
| No further chunk in the window while chunks are late | | 5.4 |
| A backlog from half a chunk on, because small owners do not report | 6.6 | 5.1 |
| Resends in the order of selection, and origins that alternate at the producer | 6.2 | 5.0 |

- A takeover after two heights without a report, or once the chain records the absence, delayed a lost owner's backlog by 2 blocks. The heartbeat delays it by none.
- With max-min shares alone, one owner's long queue waited behind the short ones: the p99 40 s after a halt was 31.5 s, against 20.6 s with the broadcast. The proportional share gives 23.1 s. Seed 1 did not change.
- Windows of 1.25 and 1.0 chunks saved 0.3 verifications, and the latter lowered the rate by 4%.
- Treating a destination's backlog as a reason to wait gained nothing, so transfers that wait only for a grant are still broadcast.

## Next steps

1. Route all attempts of a sender to one owner, and let clients resend only when the status is unknown. The second column shows the gain. Gateways still pick random replicas, and still send a second copy that is verified.
2. The first 8 s after a halt still cost 9 to 34 verifications for each executed transfer, against 13 to 142. Owners take the byte budget from before the halt for the capacity, see no backlog, and broadcast.
3. While chunks are late, only one of two producers builds, and over half of the forwarded transactions miss both. Predicting that producer would bring a waiting transfer to three verifications.
4. `Retry-After` does not follow the backlog yet.
5. Repeat the halt on real processes with cores of their own.
