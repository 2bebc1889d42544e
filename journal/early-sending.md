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
