# Sending chunks before the height starts

At its capacity of 12,000/s, one machine averaged 17 busy cores of 32: all validation fell into the first
500 ms, and nothing ran from finality until the next height. The reference network was 60% busy at its limit.

Signature previews (`distribution.md`) had failed because they duplicated bytes and guessed the chunk. A whole
witness needs no guess once its parent is final. So producers now send it early, by a *lead* that grows while
a tenth of the certificates arrive after 390 ms. The schedule and the proposer's deadline, 600 ms after the
start of the height, do not move. The time from sending to that deadline does grow, so each capacity target
was also measured with `protocol.max_lead_ms = 0`.

| Network, offered rate | Without lead | With lead |
|---|---|---|
| One machine, 50,000/s, three runs each (`one-machine.md`) | 42,000/s | All of it |
| Quarter, 35,000/s, 25 s | 24,400/s, 89.8% of chunks | All of it in four runs, 99.8 to 100%, credit p99 2.99 to 3.35 s |

A constant lead was not built. It would add its length to the latency whenever a block waits for the timeout,
and would make certificate times look better than they are. At peak the lead is zero.

## The budget had to change with it

| Observation | Cause | Change |
|---|---|---|
| The first version (35e1b9f) lost 3 to 10% of chunks with 17 to 37% of the CPU idle | A late block leaves less lead, which makes the next block later still | The budget scales with the time from sending to the deadline |
| A step from idle to capacity took many seconds to absorb | A block does not show an omitted chunk's size, so the budget fell to that of the last idle chunk | Producers announce the size to the other replicas |
| A throttled shard in the simulator had 6 of 12 chunks | The budget jumped over the same size limit every second block | It levels off at a failed size for 8 blocks |
| Offered 70,000/s, one machine's blocks alternated between 46,000 and 93,000 transfers | An early block raised the budget twice, through its times and through the lead | The lead's factor is damped. Blocks of the overloaded reference network still alternate between 110,000 and 190,000 |
| The first transfers after idle were refused while validators stalled (credit p99 4.06 s) | Probably one slow idle block, which capped the budget near its own size | That cap is at least 625 kB. The next run had no refusal and 3.17 s |

Only the third row was measured alone. A wrong guess on the way: one machine stopped at 33,000/s with half
of its CPU idle, and the inbox grants were the suspect. Block sizes were multiples of 4,000, which is 100 ms of
load, so the limit was the generator's signing loop.

Pacing now starts only when slow certificates are 120 ms behind the median, and always decays. The old rule would
have paced any network whose lead made its median early. At 200 Mbit/s the quarter network finalized 3,065/s with
99.0% of chunks, or 190/s per shard against 57/s before.

## At full size

Two clusters, one 120 s run per cell. Each cell is the credit p99 and the share of chunks included.

| Case | 776e73b | 17b15e0 |
|---|---|---|
| 25,000/s | 2.66 s; last certificate p99 380 ms, and 263 ms over 600 s | 2.63 s, 100%; 302 ms |
| 100,000/s | 2.86 s, 100%, with the lead turned off | 2.85 s, 100%; the lead ended at 0 |
| 150,000/s | 3.17 s, 99.99% | 3.04 s, 100% |
| 175,000/s | | 20 to 61 s in three partitions, 99.87%. The fourth's disk was full of histories |
| Region A lost | **37 s** | 4.62 s, 97.5% |
| 200 Mbit/s | | 5,180/s, 94.0% |

The lost region was a regression that the quarter network had not shown: omissions caused by the missing stake shrank the
budgets. 60fa011 keeps them in that case. It gave 4.42 s, and lowered the p99 of the 30 s after a power loss from 3.85 to 3.40 s.

At 200 Mbit/s the new budget rule trades as the earlier ones did (`distribution.md`): the rate is met and inclusion is one
point short. The quarter network's 99.0% came from a short run. The first guess, a budget that overshoots, was wrong:
omissions rose from 3% (blocks 20 to 39) to 13% (100 to 119) while witnesses shrank from about 85 to 60 kB. Two untested suspects:

- Congestion is judged by the included chunks alone. Several blocks with 8 to 12 omissions had a p90 below the threshold,
  so pacing decayed just when it was needed.
- BBR's estimates may fall after repeated burst losses, which would explain the slow decline.

No change was tried, since the lost region shows that one to the planner needs all fault runs repeated at full size.

The last certificate's p99 varies with the cluster. In the 60 s growth runs it is the maximum of 63 blocks, and was 436 and 437 ms.

## Published runs

Figures without a dagger in `docs/performance.md` are from 17b15e0. The only later change in behavior, 6b83d56,
affects heights that start before their timestamps. The others:

| Commit | Figures |
|---|---|
| 776e73b | Reference network, except the committee sizes. The cluster was lost before its last audit, hence the rows without one |
| cf7b587 | QUIC against TCP |
| b4a9e9f, 4d4de91 | One machine (`one-machine.md`) |
| 951d99c | The chunk check without IFMA |
| 6d4f71d or earlier | Committee sizes, restarts, the one-hour run and proved reads |

The payout with 4 shards is in `client-verification.md`. Two runs of the first cluster were lost because the generator's
setup overran its start time.
