# Blocks on schedule through a fault

Unless stated, figures are from `basalt-sim --hosts 20 --cores 3 --log-normal-stakes --rate 50000`. No voting or validity rule changed.

## Who answers right now

Producers, gateways and voters each had their own reading of the pings, and none knew of a lost region before the chain did, four blocks later.
`Reachability` gives them one answer.

| Option | Result |
|---|---|
| Any received message counts as a reply | Not built. A region that cannot send still receives everything, and must notice too |
| A probe of each region every 200 ms, with fixed margins | A cut showed in about 0.5 s. But the probes tripled the pings, and overload (`--hosts 12 --rate 90000`) fell from 63,600-75,500/s to 56,800-63,600/s on four seeds, together with other commits. Queueing made regions silent and validators isolated |
| **Every 400 ms. Margins grow with the recent queueing delay, and other messages postpone a silence** | Reports of an isolation under that overload fell from 253-546 to 45-154 a run, and those of a silence by half or more. A cut shows within 1 s, which a test requires |

A healthy validator pays 7.5 pings and 7.5 replies a second. A saturated host still reports short isolations, because its delay can jump from 200 ms to 1 s.

A validator is isolated once the unanswered regions hold a quorum. With less, the chain has halted, and a client gains nothing by leaving. A halt in which those regions
have really stopped looks the same, so the survivors now refuse transactions during it.

## Proposers

Voters pinged a proposer 550 to 800 ms before its height. One that stopped later cost the round's timeout, 1,000 ms after the start. A second ping by all voters would
reach each healthy proposer when it is busiest. Three collectors watch it instead, and their alert makes the voters ping it and its successors together.

| Proposers paused 250 ms before their height, 40 validators, five seeds | Final after |
|---|---|
| One | 442 to 752 ms |
| Three in a row | 585 to 817 ms |

A healthy height pays up to about 30 pings. Two first attempts were slower, at 1,204 and 1,025 ms. The successor waited 180 ms for acknowledgements, which now go
to it with the alert. And a watcher compared the proposer with the fastest known one, which was that proposer itself.

Votes that skip a proposer leave 150 ms before its height. Their certificate used to delay the proposal by about 100 ms when the chunks were early.
A returning validator still declines to propose for 4 s. That costs a seed reveal, and no time.

On 800 validators, each machine of a cut region queued 3,000 timeout votes a second, which arrived with the handshakes when it returned. The next three blocks
took up to 2.3 s each. An isolated validator now sends nearly all of them only to the collectors. The gain was not measured.

## Slow validators

| Change | Case | Credit p99 before, after |
|---|---|---|
| An acknowledgement is also late 150 ms after its region's median. The quorum had taken so long that delayed hosts were timely in a third of the blocks | `delayed-hosts`, 20 s | 3.09, 2.59 s |
| A validator declines its chunk duties if its jobs were still running at finality in three of four heights | `stragglers`, 25 s, four seeds | 3.85, 3.40; 2.38, 2.29; 2.76, 2.75; 3.02, 2.97 s |
| A backup replaces a producer that is slow and was late in the last block | The first 6 s, mean of five seeds: `delayed-hosts`; `stragglers` | 3.15, 2.87 s; 3.51, 3.56 s |

The last two did not change the rate under overload by more than the spread of the seeds. The second was measured with jobs of at least 150 ms, and now takes 100 ms.
On real machines it catches nobody whose CPU time is only partly stolen. Comparing with the prevote certificate instead was replayed on the timelines of four
runs of 800 validators. It would demote 5 to 8% of the machines and catch 19 of 122 slow builds, because the slow machines change. It was not built.

## A quarter of the stake paused on one machine

`scripts/benchmark --validators 96 --accounts 1000000 --set network.transport=quic --rate 5000 --seconds 27 --pause-percent 25`, on 32 cores, alternating:

| Build | Worst second's credit p99 |
|---|---|
| Before this work | 3.6, 3.6, 3.7 s |
| With the changes above | 3.75, 4.55, 3.35 s |
| The same, in a second series of 24 s runs | 4.45, 4.55, 4.3 s |
| In that series, with blocks that do not wait for a shard whose producer and backup are silent | 4.45, 4.55, 4.55 s |

The target of 3.0 s is missed, and nothing here moved this figure. Blocks keep their schedule. The tail is a shard that loses two or three chunks in a row, until the
chain records its producers as absent. The script pauses the lowest ids and turns rotate in the order of ids, so a producer and its backup are probably paused together.
A backup that is not the next replica, or a second backup, would shorten the run. Both change which witnesses a committee accepts, and neither was tried.
The earlier close remains, because its test shows such a block final within 500 ms for the other shards.

## Faults of 40 s

Seed 2, with all the changes to chunks and admission of the same day. Committees are smaller than on the full network, whose real runs still miss these targets.

| Case | Credit p99 | Longest |
|---|---|---|
| `region-loss` | 1.69 s | 2.34 s |
| `region-one-way` | 1.63 s | 2.32 s |
| `power-loss` | 1.81 s | 4.18 s |
| `stragglers` | 2.69 s | 4.59 s |

The first second after a region or a host returns shows 3.7 to 4.5 s. A replica that is catching up refuses transfers, and the simulated client resends only after 3 s.
With a resend 400 ms after a refusal, that second had 1.6 to 1.8 s.

## From the proposal to the commit

Two voting steps need three wide-area hops, and the protocol has no other. Means over regions, in ms after the proposal, before the changes below:

| | Floor | Quarter network, 100,000/s | Full network, 50,000/s |
|---|---|---|---|
| A quorum of prevotes could reach a region, given when its voters had the proposal | 99 | 107 | 118 |
| Its first and its median validator have the certificate | 99 | 122, 131 | 138, 148 |
| The same for precommits | 151 | 187 | 208 |
| Its first and its median validator have the commit | 151 | 214, 230 | 238, 256 |

| Option | Verdict |
|---|---|
| Two collectors in a region of 32 or more | Built. The only one had been slow in 3 of 24 heights, by about 100 ms. Each voter sends eight more votes a block |
| Send before applying | Built. A proposer, relay or collector handled its own copy first, and three inputs a block take over 2 ms. The simulator has no such cost, so the gain of about 10 to 15 ms is calculated |
| No standby | The same timelines give 1 to 5 ms for each step. Not built |
| Verify every block at the urgent priority | 6 ms sooner verified, and the same p99. No |
| Write the vote record before the proposal arrives | At most 8 ms, and the record would claim a vote that may not exist. Not built |

The rest is the time that loaded machines take to handle a message. The gap to the floor remains open.

## Blocks of 500 ms

`--load healthy --seconds 12 --block-interval-ms`, one run each. Every chunk was included, and every credit was in the block of its debit.

| Interval | Rate | Credit p50, p99 | Traffic |
|---|---|---|---|
| 1,000 ms | 50,000/s | 0.99, 1.49 s | 1,376 MB/s in 79,000 messages |
| 500 ms | 50,000/s | 0.74, 1.06 s | 1,905 MB/s in 153,000 messages |
| 500 ms | 10,000/s | 0.70, 1.01 s | |

They did not keep up at 10,000/s before ([latency.md](latency.md)). Faults and real machines were not tried.

## Blocks of 500 ms on cloud hosts

With `--cloud`, the gain of the shorter interval disappears. One run each, at commit 9db51dbc:

| Interval | Hosts, rate | Chunks | Credit p50, p99 |
|---|---|---|---|
| 1,000 ms | 30 with only independent seats, 5,000/s | 100% | 1.00 s, 1.52 s |
| 500 ms | The same | 96% | 0.85 s, 2.09 s |
| 500 ms | 50, 25,000/s | 54% | 1.75 s, 3.59 s |

In the last run the median chunk was certified 300 ms after its close, and a proposal took 315 ms to become final. Together they exceed the interval.
