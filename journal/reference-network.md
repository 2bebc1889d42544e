# Version 2 on the reference network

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
