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
| g | af5337c | A lead that decays; a margin under overload. Its figures are in [cluster-results.md](cluster-results.md) |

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
| k | 5b5ab6c, with default pacing. Its figures are in [cluster-results.md](cluster-results.md) | 1.82 s | 21,500/s; 5.6% unfinished | 5.6 s | 3.0 s in a 120 s case | 66,700/s |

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

## Gentler pacing, not adopted at first

A node now paces this way while its own host drops packets: see `congestion.md`.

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

## Tracing the chunks

A temporary build logged each chunk's build, parts, endorsements and certificate with wall-clock times. Every figure is from one run.

**Bytes are not the limit.** Twelve machines with 96 validators, 8 shards and 60 members a committee carried 24 MB/s each, as the reference network does
without a region. They were 38% busy, certificates came 335 ms after sending, and the profile was flat. The guess that CPU time per byte was
the gap was wrong. At twice that load their transmit queues dropped 1,000 packets a second, which led to pacing by the host's own drops.

**Waiting for credits makes chunks late.** On 48 machines with 384 validators, without a region and at 120% of the peak, for 15 s a row. The load reports of these rows were lost, so
they come from the trace:

| Setting | Sending to certificate, p50 / p99 ms | Certificates after 570 ms |
|---|---|---|
| Defaults | 727 / 1,043 | 117 of 362 |
| No same-block credits, and no rebroadcast of transactions | 538 / 700 | 11 of 478 |
| That, with 60 kB parts | 533 / 666 | 0 of 480 |
| That, with a fixed budget of 650 kB instead | 548 / 716 | 12 of 477 |
| That, with a repair delay of 120 ms instead | 591 / 775 | 29 of 467 |

The relay allowance already limited parts to about 48 kB there, so the third row is noise, and shows its size. The rebroadcast was not measured alone, and stays.
The planner now defers credits after a congested block. Three forms of that rule were tried. Deferring after every congested block let a proposer that omits chunks
suspend a third of the same-block credits. Also requiring a latency over 400 ms still lost 4%, because a long lead counts as latency. The rule now
starts on the certificate's time in its height, and ends on the latency, so that a long lead does not end it early.

**The cycle is marginal without a region.** A block that waits for its timeout is final at 900 to 925 ms, and the next chunks leave at about -50 ms.
Their certificates take 550 to 650 ms, so a fifth is late, and the next block waits again. Building on the parent's proposal would add up to 250 ms to that window. It lost against late
inclusion as an alternative, and is untried as an addition.

**Stragglers.** Of 2,209 turns, 466 were late: 344 of 2,004 on ordinary machines, 55 of 72 on machines without CPU time, and 49 of 97 on lossy ones. Neither kind
is ever recorded as absent, because it acknowledges in time. Three of 45 blocks were empty because of a slow proposer.

**The load generator** lost 8 s in two shards of a cut, by using up a transfer's immediate attempts on replicas of the lost region.

## Runs l and m

| Run | New in it | Peak | Region cut | Stragglers | Power loss | Offered 80,000/s |
|---|---|---|---|---|---|---|
| Half size | Pacing by the host's drops; cheaper old payment ids | | 5.1 s, all finished | | | 77,000/s, 4.8 s, scaled by 2 |
| l | Deferred credits, in their second form | 1.83 s and 1.79 s for 25 s | 8.8 s, all finished | 5.9 s | | 70,400/s; 75,200/s with 60 kB parts |
| m | 5c0b283: 60 kB parts, slower reconnection, no optional read probes, the fixes against coalitions. Its figures are in [cluster-results.md](cluster-results.md) | 1.800 s | 6.4 s; 14.7 s one way | 5.6 s beside a hot shard | 3.01 s | 78,600/s |

Run l had no history check or audit, and neither had the half-size run. Its two peak rows differ only in the part size, which cannot matter for chunks of that size, so they show the
noise. Its read barrier sent 50 to 64 more messages a second from each validator, which is why only small networks use it. Run m's changes were not measured one by one.

In run m:

- A region's return cost four blocks of the two-block cycle, where run l had five blocks with many chunks two blocks late. Restarted machines were ready later than in run k: within 37 instead of 18 s. The
  slower reconnection is a suspect.
- `lossy` had a p99 of 2.90 s against run k's 1.83 s. Two late chunks of one height made that block's credits fall back, which is 3% of a 30 s case. Certificates were also slower, with a p99 of 495 against 295 ms,
  and the case followed a backlog by 16 s. Roots after groups of sources, or one root for each omitted source, would remove this effect; neither is built.
- The one-way cut's p99 of 14.7 s comes from the load machine in the cut region, which had 16.9 s and 199 failovers. The other three had 7.3 s. Replicas there still receive blocks, so they probably look
  current and accept transfers that they cannot forward. Next to try: a validator that blocks record as absent refuses submissions.
- Beside stragglers, the hot shard fell behind and refused transfers.
- The load model disagreed with one balance in `region-cut`, which was 1,264 minor units too high. The case before it had left 101,699 transfers unfinished, so one of
  their credits probably followed the opening balance. That is an inference. The history check, which replays the chain against every read, and the audit passed.
- `stalled-shard`, `region-bandwidth`, `machine-bandwidth`, plain `stragglers` and the large-packet cases were not repeated. The idle CPU samples were taken while the chain was starting, and are unusable.

On a quarter of the network, a fifth of stake with `all-flooding` left 5,480 of 6,250/s at a median machine load of 33%, so spare CPU time does not explain that loss. Several heights took 2 to 4.3 s,
with failed rounds, and 72% of the chunks were late. The cause is not diagnosed.

On one machine, three runs alternating with 0.1.0 gave a credit p99 of 1.27, 1.22 and 1.24 s at 10,000/s, against 2.27, 2.23 and 2.22 s. At 30,000/s they gave 2.10, 2.04 and 2.15 s, against 2.56, 2.44 and
2.53 s. The machine's CPU time at 10,000/s was 5 to 11% higher.

## Roofline at an MTU of 1500

The machines have 4 cores, and the measured figures are from commit 5c0b283.

With plain UDP (the `bare_sender` example of `basalt-network`), a machine carries about 150 MB/s each way. A
megabyte in full packets costs 14 ms of CPU, and an isolated small packet 75 µs. From those costs, the minimum for one
machine and second at 55,000/s is calculated as:

| Resource | Work | CPU, ms |
|---|---|---|
| Packets | 22 MB each way | 310 |
| Validation and replicas | 40,000 transfers at 7 µs | 280 |
| Block certificates | 8 validators at 27 ms | 220 |
| Small messages | 720 | 50 |
| Sum | | 860 |

A machine uses about 2,400 ms at 78,600/s, with QUIC, acknowledgements, the API and disks. Over half of its time goes to
the network thread, the kernel and the tunnel. Machines with only the minimum costs and evenly shared work would carry
about 350,000/s. The limit today is the slowest machines: under overload they are 84% busy, and the median one 73%.

## Faults on a quarter of the network

Commit 4b60df6 ran with 200 validators and 16 shards on 25 machines, at 6,250 transfers/s. The results do not predict the full
network, whose committees grow more under faults.

| Case | Target | Result |
|---|---|---|
| `region-one-way:50` | p99 5 s, none over 10 s | 4.40 s; the slowest took 6.7 s |
| `hot-stragglers:45`, where the hot shard sends 1,900/s | p99 4 s | 3.22 s |

## Steps of a height

These are from `healthy:600` on commit 5c0b283.

A transfer waits up to 1 s for the next chunk, and then for that height's steps. Chunks leave about 200 ms before their height starts.
Times count from that start and are rounded up to 25 ms. A floor counts only the delays between regions, for chunks that leave at the start.

| Step | Floor, ms | p50, ms | p99, ms |
|---|---|---|---|
| A committee member has validated the witness | | 25 | 150 |
| A chunk is certified | | 125 | 225 |
| The block is proposed | 234 | 225 | 425 |
| A voter has the proposal | 277 | 300 | 475 |
| It has the prevotes | 333 | 375 | 575 |
| The block is final | 385 | 475 | 675 |

With the lead, finality is about 290 ms above its floor. Most of that is waiting for a core: a machine's eight validators copy witnesses,
validate them and verify the block at the same moments, although the machine is only 41% busy over the second.
