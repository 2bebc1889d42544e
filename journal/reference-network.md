# Measurements on the reference network

## Version 2

Each row is one run of `scripts/network_benchmark` on 800 validators with an MTU of 1500. Cases lasted 15 to 45 s, faults
20 s. Every build had its own set of machines, so differences of a few percent between builds mean nothing. Other
journal entries name the runs by these letters.

| Run | Build | New in it |
|---|---|---|
| a | 2fdbe75 | Version-2 rules, payment ids, regional relays and the planner |
| b | 5b8a214 | The QUIC engine |
| c | bdaf119 | Same-block credits |
| d | 9a3ab12 | A throughput floor in the planner; our own IFMA arithmetic |
| e | about a775233 | Faster voting. Four settings on one set of machines |
| f | about e8039cb | New defaults, a steady lead, silence under load; the libraries' arithmetic again |
| g | af5337c | A lead that decays; a margin under overload. Its figures are in `docs/performance.md` |

| Run | Cold start, s | Peak: credit p99, s | CPU ms per validator and second | Power loss, p99 | Stragglers | Region cut | High load |
|---|---|---|---|---|---|---|---|
| a | over 75 | | 190 during a power loss | | | | |
| b | 16.8 | 2.80, with loss | 146 | 3.67 | 15,400/s | 17,700/s | 50,000/s at 3.12 s |
| c | 16.5 | 2.70 | 149 | | | | 51,700/s of 75,000 |
| d | 19.8 | 1.79 | 128 | 3.61 | all, 5.06 s | 14,000/s | |
| e | 15.9 | 1.80 | 127 | | | | see below |
| f | 16.5 | 1.88 | 152 | | all, 5.33 s | 16,700/s | 55,000/s at 2.80 s |

- Run a's load reports were lost, and the first case of runs a and b did not start because the generator's setup was late.
- Run c's p99 comes from one omitted chunk in 32 blocks, which delayed 3% of the credits by a block.
- In run b, the load model disagreed with three balances in the two cases that followed a case with a backlog. That backlog
  probably executed after the opening balances were read. The run had no history check, so this is an inference; run c, with
  backlogs too, passed all checks and its audit. Slow cases now drain for longer.

## Settings

One setting at a time in run e, for 15 s each. The nodes stopped when the load ended, so the rates at 60,000/s lack the
last blocks and are only comparable with each other.

| Setting | Peak: credit p99, s | Offered 60,000/s | Blocks with an omission there |
|---|---|---|---|
| 58 kB parts, two network threads, two relay layers from 256 KiB | 1.80 | 50,700/s | 67% |
| One network thread | 1.78 | 56,200/s | 20% |
| 120 kB parts | 1.80 | 56,400/s | 13% |
| Two relay layers from 2 MiB | 1.74 | 47,700/s | 71% |

The defaults are now one thread, 120 kB and 1 MiB, which gives one layer at peak and two near capacity. Near capacity the
network has two regimes: one omission makes a block wait for the timeout, which leaves the next chunks no lead and
causes more omissions. A single short run can therefore overstate a setting's effect.

## What run g showed

- Over ten minutes the credit p99 was 1.89 s, although the median second had a p99 of 1.80 to 1.85 s and the short cases without
  an omission had 1.77 s. Three omitted chunks and rare slow blocks make the difference. Runs of 30 s flatter the p99.
- Stragglers gave 11.2 s over a 40 s fault, against 5.3 s over run f's 20 s. Either a backlog grows slowly, or the faster decay
  of the lead hurts; we did not separate the two.
- While ten machines were down, the p99 was about 2.0 s between three spikes of 3.6 to 4.7 s. Only the first is the loss itself.
- The `lossy` case and the first `capacity` case did not start, because the command reached the machines after their setup time.
  `capacity` was repeated after the audit.
- Next to try: why certificates take 460 ms without a region whatever the chunk size, the empty blocks when a region returns,
  and fewer messages. A validator sends 126 a second, of which 26 are pings and their replies.

## Abusive clients on the same build

`basalt-faults abuse` had passed all ten cases before payment ids and same-block credits. On af5337c, on an idle machine, the
`Declines` case failed 16 of 4,100 honest requests. The three printed errors were timeouts while reading a response body.
The cause is not diagnosed, and the case was not rerun.

## Version 3

Each row is one run on its own set of machines, with an MTU of 1500. Faults lasted 30 to 45 s. Times are credit p99.

| Run | New in it | Peak | Region cut | Stragglers | Power loss | Offered 80,000/s |
|---|---|---|---|---|---|---|
| h | Late inclusion, committee growth, the local planner, cheap dials | 2.03 s | Reports lost | | | |
| i | One lead for all shards; budgets from the first third of endorsements; fewer consensus messages | 2.71 s, from one late chunk in 42 blocks | 21,800/s; 3.7% unfinished | 6.8 s | 5.4 s in a 65 s case | 59,700/s |
| j | No exchange of batches where it would fall back; faster budget recovery; relay scores; standby voters | | 22,300/s; 2.0% unfinished | | | |
| j | The same machines with gentler pacing | 1.87 s | 23,300/s, 7.5 s, all finished | 6.6 s | 4.6 s in a 60 s case | 67,500/s, 7.9 s |
| k | 5b5ab6c, with default pacing. Its figures are in `docs/performance.md` | 1.82 s | 21,500/s; 5.6% unfinished | 5.6 s | 3.0 s in a 120 s case | 66,700/s |

Runs i and k passed their history checks and audits. Those of run h were lost with its reports, and run j had none.

## Where the time goes

CPU ms per machine and second in run h, by thread:

| Case | Network thread | Tunnel and kernel | Validation and urgent jobs |
|---|---|---|---|
| Peak | 630 | 700 | 570 |
| Region cut | 950 | 990 | 750 |
| Offered 80,000/s | 1,040 | 1,210 | 810 |

Under overload about 2% of packets are lost. The slow machines' interface counters show the cause: 38,000 to 48,000 drops in their own transmit
queue in five minutes, and 31,000 to 68,000 in their receive buffers. A fast machine had 9,000 and none. The late chunk of run i came from a machine
that lost 1,625 packets, against a median of 19.

## A sweep without a region

One set of machines, a permanent cut, and 32,000/s offered for 18 s per row. The build wrongly suspected honest relays under overload, which
grew worse with time, so only neighboring rows are comparable.

| Setting | Finalized/s |
|---|---|
| Defaults | 25,000, and about 30,000 after the first seconds |
| A certificate target of 1,800 instead of 1,250 ms, and decreases of at most 10% | 23,000 |
| That, without slowdowns after overflows (the base of the next rows) | 20,600 |
| No wait for offers | 23,600 |
| Pacing at 4 times the average rate, at least 8 MB/s, in bursts of 60 kB | 23,800, with 42% fewer lost packets |
| Shorter committees; longer committees | 21,300; 17,700 |
| A repair delay of 300 ms | 17,100 |

The guess that larger chunks would use the idle CPU time was wrong: they became two blocks late and wasted more.

## Gentler pacing, not adopted

Run j paced at 6 instead of 12 times the average rate, at least 12 instead of 20 MB/s, in bursts of 60 instead of 240 kB. These are
`PACING_GAIN`, `MIN_NODE_BYTES_PER_SECOND` and `MAX_BURST_BYTES` in `quic/pacer.rs`. At peak the worst machine lost 123 packets, and it gave the only
region cut that finished every transfer. But it fails both tests of a saturated link: the payload share falls from 0.82 to 0.68 on a machine's link, and
from 0.76 to 0.62 on a region's, where the loss rises from 3% to 16%. The defaults therefore stayed.

That one run does not show that pacing was the cause. Its shards also stayed in step, with alternately full and empty blocks, and kept 68% of their
same-block credits. In the other cuts they split into two groups, kept 28 to 36%, and their budgets fell to the offered rate.

Next to try: limit a node's burst by its own interface's drops instead of by a constant; keep late shards in step on real machines; and give
back budgets at once when a region returns, where every run lost about five more blocks.

## One machine

Three alternating runs of 64 validators on 32 cores, from idle to 30,000/s for 16 s. The credit p99 was 2.85, 2.37 and 2.34 s with 0.2.0, and
2.12, 2.07 and 2.14 s with 06ac3e2. One slow second remains of three or four. At 10,000/s both have 1.21 s, and their CPU time is equal.

## Large packets

One untuned run of 5b5ab6c carried 100,000/s at a credit p99 of 5.1 s, 112,800/s of 150,000, and 83,300/s of 200,000. Release 0.1.0 had
carried 150,000/s at 3.04 s on other machines, and 0.2.0 was never measured there, so the loss is not attributed to either later version.
