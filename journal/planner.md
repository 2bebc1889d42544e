# One planner

This is the planner of version 2. `chunk-pipelines.md` has its successor.

Six controllers set the budget, its floor, the redundancy, the lead, the pacing and the relay timeout, each from the others'
state. They guessed from blocks whether an omission meant load or missing members, and the wrong guess added copies to an
overloaded network. Figures are from single runs of `basalt-sim --load` (`network-model.md`) unless they name a test.

The replacement is a pure function of the last 16 heights, with one model: latency is a fixed time plus work divided by
throughput. The guess is gone, because the producer sees when each member endorses and reports it. Pacing is left to the
transport, and spare parts to standbys (`regional-relays.md`).

| Case | Before | After, with regional relays |
|---|---|---|
| Offered 100,000/s | 37,400/s, 94.9% of chunks | 46,700/s, 100% |
| Stragglers, 25,000/s | 15,900/s, 86.7% | 19,900/s, 94.9% |
| A region is lost, 25,000/s | 9,700/s, 72.3% | 12,400/s, 84.1% |
| Hot shard, debit p99 including its start | 1.9 s | 2.2 s |
| 200 Mbit/s per host, offered 60,000/s | Not measured | 31,300/s, 100% |
| A quarter of stake withholds endorsements (test) | 206 of 240 chunks | 238 |
| A quarter is falsely recorded as missing (test) | Longest prefixes | No effect |

The simulated hosts lack the CPU time for 25,000/s with stragglers or without a region. There, each survivor validates about
twice as many witnesses, and slower voting leaves no lead. No plan changes that; only cheaper bytes do.

## What each mechanism is for

| Without it | Result |
|---|---|
| A lead that is common to all shards | The first version gave each full shard its own. Block times then meant nothing, blocks alternated between 135 and 191 transfers, and the healthy debit p99 was 2.33 s instead of 1.80 |
| A fixed time from measured round trips | An assumed 150 ms made a local network overshoot: 9 of the first 13 blocks were empty in the closed-loop test |
| Leading while chunks are full | After one failed block, capacity took 6 blocks instead of 4 |
| Counting only half of a longer lead | Sizes alternated under overload: 98.3% and 93.3% of chunks in two seeds, against 100% |
| A lead of its own for a hot or slow shard | A hot shard needed 6 blocks to reach its demand, with a debit p99 of 5.1 s |
| A ceiling below a failed size | A throttled shard crossed the same limit again and again, and had 3 of 12 chunks (test) |
| Bounds on a block's times from the report | An empty block would halve the budget, and false low times quadruple it (calculated; unit tests check the bounds) |

Only the third and fourth rows were measured alone. The first came with the fix of the repair timer, the second with that of a
share that took uniform growth for a hot shard, and the next to last with the handling of certificates before the height starts.

A lead that rose by half of the excess instead of twice it gave 20,000/s with stragglers against 22,100/s.
Two other cures for the alternation did less: the 90th percentile as a further limit (99.6%, 99.2%), and 1.3 instead of 2 shares
after an omission (97.9%, 99.2%). Straggler runs of those variants ranged from 18,500 to 21,600/s in no clear order, so
differences of that size are noise.

## A shard that is slower than its credits

Overdue batches are mandatory at any size, unless the shard has stalled. A throttled shard that was offered more credits than it
could carry therefore had 6 of 30 chunks, and no budget could help. It now declares a credit window below the usual 4,096 once
overdue credits do not fit, and has 28 of 30. Growing that window by an eighth per block failed: it ended in one batch that was
larger than the link, and 1 chunk of 30. It now stays at what fits the budget until the demand falls. A batch that was too large
before the shard slowed down still stops it until its links recover.

## With same-block credits

The exchange of batches adds half a round trip to the fixed time, but full chunks skip it. Counting it anyway made budgets overshoot:
95.8% of chunks under overload instead of 99.3%. A report's times also have to start at the planned send time and not at the
second payload, or load looks like silent members: three power losses had 91 to 96% of chunks instead of 95 to 97%.

## A floor, after the first run on real machines

At full size, without same-block credits, the planner held 25,000/s through a power loss (credit p99 3.7 s, from 62 s) and carried
45,500/s with 99.9% of chunks. With stragglers it collapsed to 15,400/s. Three late heights, in which the chain was behind its
schedule, cut the median chunk from 235 to 57 kB. The upper quartile of the certificates then took 395 ms at 57 kB, 377 ms at 107 kB
and 402 ms at 181 kB: size was not the cause, but each block looked loaded, and the budget needed over 15 blocks to return. A lost
region did the same, down to 87 kB. The simulator had not shown it, because its hosts are always short of CPU time.

The throughput now has a floor of 60% of the best recent measurement, which only omissions lower quickly. Replaying the recorded blocks
gives a lowest budget of 234 kB. That replay cannot show how the network would have answered.

A shard could also get a limit of its own from two slow heights of a power loss, which halved its chunks just when it had a backlog.
Such a run now starts only at a height in which no other shard was omitted.

In the straggler run, 650 of about 1,200 enlarged committees had 150 seats or more. The likely cause is that a report confirmed the
records if it missed half of their share, so validators that were late only at times counted as dead. It now takes three quarters. The
simulator's stragglers are always late, and showed no difference in two seeds. Fewer spare seats in long prefixes would save up to a
tenth of the copies without a region (calculated), and are untried.

## A hot shard on real machines

With same-block credits, a shard that sent 7,500/s fell behind: 4 of 25 chunks were omitted, and each omission left the next chunk without
a lead and at 1 MB. Its lead also lapsed whenever a chunk was not full, as in a 1.9 MB chunk at 475 ms after a 1.1 MB one at 43 ms.

The suspects were distant producers, relays and validation. The job times point to building: the run had four omissions, and four builds
of 256 to 512 ms, on slow machines, against an assumed 100 to 170 ms. The metrics do not say that those were the same heights. The omitted heights'
other certificates also arrived close together, as if all producers had waited for the hot shard's offer. Two changes followed:

- A hot shard keeps a lead without a backlog. The whole lead failed the test of a hot shard's growth, and would add its length to that shard's
  latency on a local network. It now leads the others by the time that their certificates take.
- A chunk with same-block credits waits for the other shards, so its own lead counted as slowness and gave it a limit. It no longer does unless
  its certificate trails theirs.

A flood of credits into one shard was held at about 8,200 a block, which is the credit window of a 1.8 MB budget. The second fault may explain
that budget; the simulator has no such case.

## A steady lead

In the model, a constant lead costs no latency while blocks are complete, but each decrease adds to the wait of one block's transfers. The lead fell by a quarter
of the last certificate's slack, and lost for good whatever a late parent had prevented. The decrease is now cubic in the slack, plus a share of the
lead (2% in this table), and a late parent limits only one height. Each figure is one seed of 15 s.

| Simulated case | Before | Steady lead |
|---|---|---|
| Peak, credit p99 in s | 1.93, 1.87, 1.97 | 1.84, 1.91, 1.86 |
| Power loss, credit p99 in s | 5.8, 3.9, 4.8 | 4.0, 5.0, 4.9 |
| Stragglers, transfers/s | 20,900, 19,100, 20,100 | 17,900, 19,800, 21,900 |
| Offered 90,000/s, chunks | 100%, 100%, 100% | 97.4%, 99.5%, 99.5% |
| Hot shard at `--rate 20000`, credit p99 in s | 2.88, 3.11 | 2.30, 2.94 with the second change above; 2.82, 2.53 with both and larger parts |

A gain of 1 instead of 2 for increases made no clear difference in one seed (1.89 against 1.92 s).

On the reference network, with the decay of 2%, larger parts and other changes, one run each:

| Case | Result |
|---|---|
| Peak | Credit p50 1.31 and p99 1.88 s, from 1.25 and 1.79 s. The first loaded block left a lead of 80 to 140 ms (calculated) for most of the run |
| Hot shard | One omission instead of four, and nothing unfinished, but p99 5.9 s, and 2.4 s for unrelated transfers |
| 55,000/s | All of it, with 99.9% of chunks and a credit p99 of 2.8 s |

The peak got worse. That cluster was also busier, 46% against 41%, so the cause is not certain, but a constant lead may cost up to half of its
length there. The decay is therefore 15%, which was chosen without a further run. It is at most a quarter of the slack: an unconditional decay
slowed the growth to capacity, and cost chunks when relays withheld parts (tests).

## A margin under overload

Offered 75,000/s, the reference network carried two blocks of about 70,000 and then 50,000/s, with half of its blocks incomplete. That looked
like two regimes, but the large blocks used up their lead and deferred their credits: the two had 38 and 33 MB of witnesses after one of 26 MB, and later blocks about 28 MB.
Sending, certifying, voting and building form a cycle of one block interval, which limits the throughput. The target time sets only the phase
of that cycle, so an earlier one is free as long as blocks are complete and the lead can grow.

| Margin of half the lead, up to 100 ms | Result |
|---|---|
| Always | Peak p99 1.92 instead of 1.84 s; 16,500 instead of 17,900/s with stragglers |
| None; offered 70,000/s, log-normal stakes | 46,000 and 49,300/s; 99.0 and 99.5% of chunks; median last certificate 535 and 502 ms |
| After a full chunk in a complete block (kept); the same load | 47,200 and 48,700/s; all chunks; 415 and 422 ms |

The limit is 120 ms, because with 100 ms a budget overshot a halved capacity by over a tenth (unit test).
The longest lead rose from 400 to 500 ms, so that local networks, which reach it, keep nearly their whole window (calculated).

## Blocks of 500 ms

Across the reference regions, the simulator carries 3,400 to 3,700/s. The suspect was the target time of 234 ms, but 285 ms gave only 3,600 to
3,900/s and fewer chunks. Without any load, the last certificate takes 274 ms of the 300 ms timeout, and a loaded height takes 566 ms, which
leaves no lead. The round trips are the limit, so the planner was not changed.
