# Chunks from a fault's first second

A lost region left 2, 11, 15, 16 and 8 of 16 chunks in its first five blocks, and each second's credit p99 was 5 to 7 s. Figures are from
`basalt-sim --load CASE --rate 50000 --hosts 24 --log-normal-stakes` unless stated, on one to three seeds. Other changes landed between
comparisons, so compare only within a row.

## What the traces showed

| Height after the cut | What happened | Cause |
|---|---|---|
| 1 and 2 | Every committee grew, most of them twice, 600 ms after sending | Producers learned of failures from blocks, and the first growth chose members of the lost region |
| 3 on | Budgets fell from 4 MB to 650 kB, with 800 kB waiting | The wait for missing members counted as load |
| 3 on | Members waited up to 446 ms before they pulled a part | The same wait set the repair delay |
| After the fault | Committees stayed a fifth longer | Their length followed that of recent certificates, which followed it |

The floor is one late block for the chunks in flight, which is a p99 of 2.7 to 3.1 s in the first second (calculated). Beyond that the
limit is capacity: without a region, 50,000/s load each survivor like 125,000/s load a healthy validator.

## Changes

| Change | Gain | Cost in a healthy network |
|---|---|---|
| The producer probes its members a height ahead, and grows at once when a region falls silent | One-way cut, 4 cores: p99 3.42 to 2.04 s, 23 to 2 growths. Delayed hosts, 3 cores: 4.80 to 3.61 s | 60 pings a chunk, or 5 per validator and second |
| It probes only suspected relays, instead of pinging all | Not measured alone | Saves about 100 pings a chunk. A relay that has just failed costs one pull |
| The producer reports its load latency, and one rule sets the budget from it | Stragglers: 4.07 to 3.91 s, and back under 2.5 s after 5 s instead of 9. Delayed hosts: 5.30 to 4.80 s. Overload and a lost region: none | None. It reuses a field of the progress report |
| One cost decides among the prefixes of both draws | Region loss, 3 cores: 74 to 61 members over the run, p99 2.86 and 3.79 to 1.96 and 2.86 s | None. It gains nothing above 320 validators |
| Spare seats follow what certificates lack beyond known failures | Committees have their usual length two blocks after a fault | None |
| The lead moves only while certificates are off target | On real machines it had jumped to 500 ms after a step and decayed for ten blocks. It now returns within three | None |
| Queueing time is scaled by how many more shards build next | Offered 250,000/s, 12 hosts of 2 cores, five seeds: 83 to 34 chunks two blocks late and 35 to 25 lost, of 900; the rate fell from 100,800 to 98,000/s | None |
| Relays forward 5 instead of 2 MiB per validator for idle shards | The first chunk after a step to 100,000/s fits (calculated; the simulator does not scale the allowance) | A faulty producer of an idle shard can waste what it could at 16,000/s before |

The budget rule replaced the backoff limit, the rules for replacements and hot shards, and the arrival times that fed them.

## What failed

- **Late probe replies as evidence.** A producer on a saturated host took 82 of 96 validators for unreachable, and sent its witness to all. Near
  saturation a tenth of the backups took over. A late reply now counts only for a validator that blocks record as late too, a backup probes once, before
  the witnesses flow, and only a region's silence causes growth at once.
- **Removing the rule that one miss in a grown committee makes a member silent.** Members that answer probes but do not endorse then cost 18 of 80 chunks.
- **Counting a chunk's latency from its first segment.** Segments leave gaps, so healthy budgets fell to 1.6 times the chunk size. They now add at most half.
- **Staggering the two-block cycle,** by letting half of the overloaded shards skip a height: 103,100 instead of 105,700/s offered 250,000/s. The slowest
  hosts are the limit either way, and an empty block brings the shards back into step. Real machines were about 68% busy in both states.
- **A shorter target under overload.** 150 and 300 ms less gave 93,700 and 87,000 instead of 98,000/s. Aiming at the chunk's own block gave
  54,700 instead of 69,500/s on another build, and still left a quarter of the chunks late. Full and empty blocks therefore still alternate.
- **Spare parts** of 8 and 16% made certificates 15 and 27 ms later, and gained nothing on real machines.

## Spare seats

With 336 validators at 100,000/s, 3 cores and 5% of the hosts at a third of their speed (`--load stolen-cores --hosts 42`), on two seeds:

| `spare_seat_percent` | Members, and those that growth added | Timely chunks | Credit p50 |
|---|---|---|---|
| 100 | 68.7, 1.7 | 208 | 2.80 s |
| 60 | 53.4, 3.0 | 303 | 2.41 s |

Each spare seat takes about 2.5 more, so the saving is twice the 7% that I expected. On the reference network, with 8% of its CPU time stolen, one run each:

| `spare_seat_percent` | Credit p99 at 70,000/s | At 100,000/s |
|---|---|---|
| 100 | 3.81 s | 8.5 s |
| 60 | 3.36 s | 6.1 s |
| **30** | 3.13 s | 4.7 s |

At 30 the largest member usually sets the spare seats. In the first 7 s of a fault on 42 simulated hosts, 30 instead of 60 changed the p99 from 2.41 to
2.32 s for a power loss, and from 6.44 to 6.80 s for delayed hosts. That is its cost: a member that fails after its probe makes a committee grow more often.

## Growth under load

At full size, a region cut made 14% of the committees grow. No prefix has the usual margin without a quarter of stake, so each took the longest, about
65 more members. The first growth now adds only the missing seats in that case. Producers on slow machines also sent up to 400 MB a turn
directly, for growth beyond the allowance. That is limited to 15 MB, and a committee that would finish too late for any block does not grow.

## What remains

- **Capacity.** With independent seats, a missing quarter or a slow fifth needs 1.7 to 2 times the members. The reference network carried 35,000 of
  50,000/s without a region, before the fewer spare seats. 42 simulated hosts of 3 cores have a p99 of 5 to 6 s in the first 7 s with delayed hosts.
- **Slow producers.** At 70,000/s, one or two of 64 chunks were late in most blocks, because a machine with stolen CPU time took 200 to 1,900 ms to
  build. Which machines do changes from height to height. Their chunks no longer lower the budget once blocks record them as late.
- **Restrictions** for wasted payloads still last 600 blocks, and a long overload can give honest producers a few.
- **Coalitions.** `all-flooding` with 20% of stake left 62% of the rate after a crash, against 57% before these changes (42 hosts, 20 s, seed 2). Faulty
  producers' chunks take a fifth of the saturated hosts' time, so 85% is out of reach. Their members' pulls from producers are another fifth of the witness bytes.

## The first second after a region returns

Its p99 was 4.0 to 4.6 s on three seeds of `--load region-loss --rate 25000 --hosts 16`. The nodes were not the cause. A returning replica has the head 0.3 s after the heal, and refuses transfers as `Unavailable` for 0.6 s more,
while it applies its shard's chunks. A gateway then asks another replica at once, but the simulated client ignored refusals until its 3 s timeout. Measurements now reroute them, and that second has 1.7 to 1.9 s. The tests keep the stricter client.

## Whom to count, and when to grow

All runs are `basalt-sim --cloud --hosts 42 --seconds 14 --seed 1`, one each, so differences under 5% may be noise. *Members* are the first recipients of a chunk plus those that growth added.

**Fewer members won wherever we varied them,** and the first recipients are already within a tenth of the minimum. At a healthy 75,000/s:

| Policy | Members | Chunks | Credit p99 |
|---|---|---|---|
| Unchanged | 42.5 + 0.7 | 99.7% | 2.20 s |
| Spare seats at 70% instead of 30% | 51.5 + 0.4 | 97.6% | 3.19 s |
| Do not count validators that miss 60% of certificates, absent ones included | 58.7 + 1.0 | 74.9% | 6.19 s |
| The same, and send them only one witness in four | 50.2 + 0.6 | 99.7% | 2.51 s |
| That at 40% | 107.7 + 1.1 | 45.7% | 13.6 s |

Miss rates feed back: a longer committee certifies with more seats missing, so more validators look slow. Skipping all that blocks record as late also lost, with 25,400 instead of 37,000/s after a power loss.
So did no growth at all, with 29,700/s. Two spare seats instead of three gave 5% less to 12% more, and stayed out. Stopping relays at the certificate was not built: only the three spare members can still lack parts then.

**Growth came in waves.** With a region lost, 26 of 27 chunks of one height grew by 32 members each, and then almost none for three heights. Many missing members share a queue, such as a late commit in their region. Under load the wait
now rises with the missing share, and at first the growth also had almost no margin. An unloaded network grows as before.

| Offered | Before: members, finalized | After |
|---|---|---|
| 50,000/s without a region | 58.0 + 4.6, 40,500/s | 57.5 + 3.3, 42,200/s |
| 65,000/s after a power loss | 51.3 + 5.8, 51,300/s | 52.6 + 4.1, 52,900/s |
| 55,000/s with stragglers | 58.2 + 9.2, 37,900/s | 53.1 + 5.9, 39,800/s |
| 115,000/s, healthy | 43.8 + 1.2, 91,400/s | 44.3 + 0.8, 90,500/s |

That version waited until one growth just fitted, and lost chunks on three of five seeds when a region's endorsements were dropped. The wait now leaves room for both.

The small margin then failed the power-loss test on one seed: at a fault's onset the added members fail too. It is removed. The wait alone, on five seeds of the simulator's tests, raised the mean rate under overload from 66,200 to 68,800/s, but cost
2% of the chunks and 0.2 s of the p99 after a power loss. It now applies only where half of the seats took over 360 ms. That version had 64,300/s. Seeds differ by 5,000/s, so a gain in the rate is not shown: what the wait saves is copies.

## Rounds during and after a cut

On the reference network 15 of 38 heights of a cut were not decided in round 0. Proposers ignore absences, so a quarter of them are in the lost region. Their rounds are skipped before the proposal is due, which came at 600 to 650 ms
as in other heights. Only the first height after the cut, and one more, waited for a timeout: a skip needs 91% of the remaining stake, and so the verdict of the most loaded machines. The same 91% make the votes take
450 to 600 ms instead of 300. After the heal, rounds pass over returning validators, which decline for 4 s.

## Spare seats follow spare capacity

On one set of the reference network at 50,000/s, spare seats at 70% instead of 30% moved the proposal from 651 to 488 ms after the close, and the credit p50 from 1.54 to 1.45 s, for 21% more copies. Near capacity those copies lose, as above.
Producers now use 70% after four blocks in a row that had most certificates within a third of the timeout, and 30% after any other block. On that set, the median was usually under 200 ms at 50,000/s, and over it from the first block at 70,000/s.

The simulator does not show that gain. With the rule instead of a constant 30%, its credit p99 was 1.86 instead of 1.88 s at 50,000/s, and 2.52 instead of 2.05 s at 75,000/s, close to its capacity (one run each).

## Adjacent producers

Within a region, turns followed the ids, so a paused range of ids took a producer together with its backup. Where a shard has one region, turns now alternate between the low and the high half. With 96 simulated validators in one region, 16 shards and the
lowest quarter of ids paused (`--load pause-first --regions 1 --hosts 12 --cores 6 --rate 20000`, with the shard count overridden), the worst second's p99 on six seeds was:

| Turns | Seconds |
|---|---|
| By id | 3.5, 3.5, 4.7, 5.1, 3.5, 4.1 |
| Alternating | 2.4, 2.6, 4.6, 4.7, 2.5, 2.6 |

It gains nothing against independent failures, and gained nothing in four regions, where consecutive turns are already in different ones. Two seeds still lose one shard's chunks for three heights, until the chain records the absences.
A second backup would shorten that, at the cost of a further relay allowance that faulty replicas can waste. It was not built: in a fault of 40 s on 64 shards, such chunks are about 0.1% (calculated for a tenth of machines).

96 real validators on 32 cores (`scripts/benchmark --validators 96 --accounts 1000000 --set network.transport=quic --rate 5000 --seconds 21 --pause-percent 25`) had a worst second of 5.05, 3.60 and 3.85 s at 00494dcc,
and 4.15, 2.78 and 3.70 s at 49e3af13, in alternating runs. The ranges overlap, so no gain is shown, and the target of 3.0 s is missed. In the last run the virtual CPUs waited 147 s for their host, against 415 s of use, and the first five seconds had at most 2.59 s.

The simulated client used to wait 3 s at a paused replica, which alone gave 4.7 s. In measurements it now leaves one after 400 ms, like the load generator.

The wait has a known cost: it delays the replacement of members that withhold endorsements while the others are slow. Without the threshold, that failed a test with 350 ms of delay on all seeds, and longer delays still pay it.
Without any wait, the overload test lost a shard for three blocks on one of five seeds, so it stays.

## What each hedge costs a healthy network

Rows marked *new* are from `basalt-sim --load healthy --cloud --hosts 20 --rate 50000 --seconds 10 --seed 1 --log warn`, one run each. With every hedge, that has a credit p99 of 1.70 s and sends 1,415 MB/s in 78,300 messages.
The other rows quote their journals, and are of earlier builds.

| Hedge | Against | Cost |
|---|---|---|
| All pings and their replies | The next four rows, and wrong clocks | New: 34% of the messages, and 0.2% of the bytes |
| [Probes of regions](liveness.md) | A cut | 7.5 pings per validator and second |
| Probes of members | Silent members | 60 pings a chunk |
| [Pings of the next proposers](proposers.md) | A stopped proposer | 1,600 a height among 800 validators (calculated) |
| [Watchers of the proposer](liveness.md#proposers) | One that stops after those | Up to 30 pings a height |
| Spare seats | Slow members | New: 12% more bytes than with none, whose p99 was 1.75 s. Near capacity they [cost latency](#spare-seats) |
| [Standby parts](regional-relays.md) | Failed relays | New: 29% more bytes between regions. Without them all bytes were 7% more, and the p99 was 1.73 s |
| [Several collectors](consensus-traffic.md) | Failed collectors | New: all votes and certificates are 17% of the messages, and 0.2% of the bytes. One collector was not measured |
| [Backup producers](distribution.md) | A silent producer | New: all progress reports are 0.9% of the messages |
| Committee growth | Missing endorsements | 0.7 members a chunk, beside 42.5 |
| [Speed reports](stalling-validators.md#slow-machines) | Slow machines | The others relay up to a quarter more. The p99 fell from 2.94 to 2.77 s |
| [Requests for batches](credit-overlay.md) | Withheld credits | 0 to 4 requests in 20 blocks of 32 validators |
| [Repair packets](repair-packets.md) | Packet loss | 11% of the bytes of a 58 kB part, at 1% loss. Messages of one packet are not repeated on a clean path |
| [Probes by clients](failover-of-transfers.md) | A silent node | One request in 0.4 s for each client and node with a waiting request |
| [Carried timeouts](round-timeouts.md), and [no duties while reconnecting](dials.md#the-return-after-a-power-loss) | Lasting delays, restarts | No message. Neither acts without a fault |

## What remains of the paused quarter

The worst second's p99 of 96 real validators is still that of [49e3af13](#adjacent-producers): 2.8 to 4.2 s against a target of 3.0 s. It was not measured again, because the machine lost about half of its CPU time to its host.
The simulator shows one cause: on two of six seeds a shard's producer and backup are both paused, and it has no chunk for three heights, until the chain records the absences. With independent pauses that hits one shard in 16 (calculated),
which exceeds the 1% that a p99 leaves out. A second backup would make it one in 64, and was not built.
