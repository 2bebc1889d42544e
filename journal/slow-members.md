# Slow committee members

With a fifth of stake slow, the reference network had a credit p99 of [21 s at 50,000/s](time-budget.md#sixth-full-run). Members are drawn, so slow ones cannot be passed over as producers are.
Does another policy for them, or a cut in short messages, raise the capacity? **None of those below did, and none was kept.**

## Method

`basalt-sim --cloud` at commit 9db51dbc, with a temporary switch for each idea. The new case `mixed-stragglers` has the benchmark's six kinds of slow machines: delay, jitter, loss, disk, CPU and pauses.
The last three kinds, half of the slow hosts, endorse too late for a chunk's own block.

Our machine was too loaded for many runs of 50 hosts. Rows with three values are seeds 1 to 3 on 30 hosts, patched to use only independent seats as a large network does. That network carries about 120,000/s,
against 93,000/s on 50 hosts and 76,000/s on real machines, so only its rows compare with each other. A run lasts 16 s, or 8 s for a fault at 30,000/s. The p99 counts unfinished transfers with their age.

## What an oracle gains

The oracle tells every producer from the fault's start whom to skip. These are single runs on 50 hosts at 50,000/s, of 18 s.

| Skipped members | Members of a chunk, and those that growth added | Chunks | Credit p50, p99 |
|---|---|---|---|
| Those that fail probes, as today | 48.3 + 8.0 | 59% | 3.1 s, 6.6 s |
| Oracle: hosts with a slow disk or CPU, or with pauses. Growth waits 300 ms longer | 52.7 + 1.5 | 70% | 2.8 s, 6.0 s |
| Oracle: all slow hosts | 65.4 + 1.3 | 58% | 3.9 s, 10.5 s |

So perfect knowledge saves 4% of the copies, and skipping every marked validator loses. Today's probes already skip hosts with a slow CPU in nine of ten committees.

## Attempts

| Each alone, with `mixed-stragglers` at 80,000/s | Finalized, thousands a second | Credit p99, s |
|---|---|---|
| Unchanged | 66.3, 73.5, 66.7 | 6.4, 6.1, 7.4 |
| A member drops a new witness while one of its validations is over 100 ms old | 65.0, 67.4, 65.3 | 9.0, 7.7, 10.6 |
| Relays copy to absent members last | 65.3, 73.9, 68.7 | 8.1, 6.1, 6.4 |
| Growth waits 300 ms longer for late members | 67.4, 69.2, 67.0 | 6.3, 8.1, 6.3 |
| Producers count members that answer probes up to 450 ms late, and skip those that report slow endorsements; growth waits 200 ms longer | 60.1, 65.3, 62.5 | 9.0, 6.7, 8.4 |

At 60,000/s the p99 was 5.8, 5.6 and 5.7 s unchanged, 5.6, 5.3 and 5.6 s with the longer wait, and 5.6, 5.9 and 5.1 s with the last row. Both at least halved the growths. The longer wait's gain of 3% would delay the replacement of every failed member.
Dropping witnesses probably loses because most of a witness's cost is its packets, which have arrived by then, while each dropped one uses a spare seat. Queued validations of included chunks were already dropped.
These four did not run without a region, since they gained nothing in the case that they aim at. Faster growth at the onset was not tried.

| Each alone, healthy at 120,000/s | Finalized, thousands a second | Credit p99, s |
|---|---|---|
| Unchanged | 112.6, 117.5, 121.3 | 5.5, 4.3, 3.7 |
| Members drop witnesses, as above | 103.3, 117.2, 117.8 | 8.0, 4.3, 4.1 |
| Absent members last | 114.2, 119.6, 118.9 | 6.3, 4.1, 5.6 |
| Pings and votes cost their nodes half of a message's time. This models datagrams without acknowledgements, which were not built | 115.5, 120.5, 120.7 | 4.7, 4.1, 3.9 |
| Producers probe only suspected members, and regions are probed every 800 instead of 400 ms | 120.3, 117.9, 118.1 | 4.5, 4.0, 3.8 |

The last two rows are 1.5% above the first on average, and seeds differ by 7%. Fewer probes saved 7% of the messages, but cost the onset of faults, as the next table shows.

## Adaptive spare seats

| Credit p99 at 30,000/s, in s | Healthy | First 8 s of `mixed-stragglers` | First 8 s without a region |
|---|---|---|---|
| Unchanged: 70% while certificates are early | 1.55, 1.59, 1.65 | 4.3, 4.1, 4.8 | 3.1, 2.8, 2.7 |
| `protocol.unloaded_spare_seat_percent=30` | 1.55, 1.57, 1.63 | 4.7, 3.8, 5.4 | 3.1, 2.7, 3.0 |
| Unchanged, with the fewer probes | | 4.6, 4.2, 5.1 | 3.7, 2.8, 3.0 |

The additional seats show no gain. They cost an unloaded network 48 instead of 41 members, and 13% more bytes. We deleted them, and all 373 simulation tests passed on seed 1. On seed 5, `overload_gives_steady_blocks` then had a shard without a chunk for too many blocks.
We did not trace whether the seats help in a step to overload, or whether the test is marginal for any change. The deletion was therefore withdrawn.

## The bottleneck and its limit

The [capture bound](committees-without-a-region.md#the-rule) sets the copies. Without a tenth of stake a chunk needs 61 instead of 48 present seats, on nine tenths of the machines, which is 1.4 times the load on each. Without a fifth it is 2.1 times.
A network that carries 76,000/s therefore carries at most 54,000/s if it waits for the delayed half of the slow stake, and 36,000/s if it does not (calculated). Waiting makes chunks late, and the p99 was over 5 s even with the oracle.
The target of 3 s at 50,000/s thus needs a healthy network with timely chunks at about 105,000/s. That is a matter of [the cost of a byte](network-path.md#the-cost-per-megabyte), 18 ms a megabyte against 2.8, and not of the choice of members.

The simulator does not reproduce the 21 s. It has more capacity, and lacks QUIC's reaction to hosts that lose a tenth of their packets.
