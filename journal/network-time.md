# Network time

**Problem.** Nodes started heights by their wall clocks, and corrected only errors above 400 ms, estimated from
the arrival of proposals. After 90 minutes the reference network's last certificate had a p99 of 463 ms, against
331 ms on fresh machines, and some certificates arrived before their proposer's height began.

| Option | Verdict |
|---|---|
| A lower threshold for proposal times | Not built: a one-way time cannot separate an offset from 1 to 80 ms of transit |
| The median of a few peers drawn by stake | Not built. By calculation, with 100 samples of clocks that deviate by 100 ms, each node's median is off by 12 ms, and the error grows with the deviation |
| Peers report their corrected time | Not built: a bias of the samples would accumulate without limit |
| Ping all validators in rotation, and weigh their uncorrected clocks by stake | Kept (8dca377). It costs 16 messages per validator and second |

Samples refer to the local monotonic clock, so a jump of the local wall clock does not invalidate them. The same
estimate paces a chain whose timestamps are in the future, which used to need a second mechanism.

Simulator, 32 validators, 8 shards, four regions, 408 blocks over 6 seeds, uniform clock errors:

| Error up to | Last certificate p50 / p99 before, ms | Included | After, ms | Included |
|---|---|---|---|---|
| 0 | 170 / 174 | 100% | 170 / 173 | 100% |
| 100 ms | 222 / 337 | 100% | 170 / 174 | 100% |
| 200 ms | 255 / 504 | 100% | 171 / 174 | 100% |
| 350 ms | 296 / 586 | 97.6% | 171 / 174 | 100% |

The guess that a proposer with a fast clock costs a round was wrong at these sizes: no run had a second round.

In the `clocks` tests, with errors of up to a day, all validators start a height within 7 ms. With 800 validators of
uneven stake they start within 2 ms from 12 s after the network's start, when the first rotation ends. The simulator's
jitter is only 2 ms and its routes are symmetric, so real networks will differ by more.

## Limits

- A rotation over 800 validators takes 100 s. If most clocks jump, the schedule follows within that time.
- Nodes that count different sets of clocks can reach different medians. With lasting errors spread over 400 ms added to
  seeds 0-999, all passed. Spread over 10 s, seed 612 missed the block rate check: one of its four validators was
  Byzantine, and heights took three or four rounds. Two honest nodes each had their own clock as the median, probably
  because of a ban, and a timestamp is rejected when medians are over 2 s apart. Accepting any timestamp that a third of
  stake has reached should cure that, but one fast honest clock would then let faulty stake move the timestamps a day
  ahead. It was not built.
