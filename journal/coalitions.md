# Coalitions under load

No load test had an adversary, and the adversaries of the other tests stayed silent or were banned at once. The attacks now rewrite
the messages of one production node each, so the simulator and a real node share them. Figures are transfers/s of 25,000 offered,
on 42 simulated hosts with 20% of stake, seed 1 and 20 s unless stated. Single runs differ by about a tenth.

The coalition is whole hosts. With random validators, a crash would free CPU time for their honest neighbors and an attack would not.

## First measurements

Over two seeds and 30 s, a crash left 13,500. Committee growth and late inclusion had already removed the endorsement attacks, and
nothing reads `witness_bytes` any more, so it need not be endorsed. Below 90% were the relay flood (8,900), withheld parts with two relay
layers (9,600), and the three combinations (2,600 to 4,600).

## Withholding relays

| Option | Result |
|---|---|
| Members report suspects in pongs, and producers weigh them by stake | Not built. A majority threshold misses a relay that serves half of its members, and a lower one lets a third of stake steer the choice |
| Each member scores its region's relays, and pulls replacements with the first part | Kept: 12,600 to 20,600. It needs no trust, and a standby remembers requests that precede its part |
| The same, asking the producer at once if trusted standbys are too few | False suspicions sent requests across regions that the standbys could have served. Removed |
| A part counts as missed if it is later than the repair delay | Overload made honest relays suspects, and the pulls added load: 40,200 to 56,500 at 90,000 offered on 12 hosts, three seeds. With only parts that never arrive, 55,200 to 69,200, as without scores |
| Twice the standbys while a tenth of the relays are suspects | Kept. Not measured by itself |

## Floods

Declined transfers count as demand, and cost nothing. But so does a payment between two own accounts, so counting only applied
transfers protects nothing. Headers also merge the credits of one recipient and omit local ones, so counting credits would hold a shard
that pays one merchant at its base allowance.

Demand now comes from the latest two chunks, which stops a producer from multiplying its own allowance in each turn. What a member can
verify is waste: a payload that never decodes, although it asked the producer. It then relays only small payloads for that producer. A
relay says when it refuses, and the producer makes the copies, so a wrong restriction costs an honest producer only its uplink.

The flood went from 9,400 (crash 14,600) to 17,500 (crash 18,000). The second pair also had the relay scores and a planner that sized
chunks by the first third of endorsements.

## Combinations

Validators that endorse one chunk in three never count as silent. Nearly every committee then grows, chunks are two blocks late, and
their successors compete with them. A fixed committee of 115 seats showed what a right first length could gain.

| First length | With withheld parts | `all-withholding` |
|---|---|---|
| From silent validators only | 11,700 | 7,600 |
| From the failures of the producer's own previous chunk, 40 s | 13,200 | 6,700 |
| Fixed at 115 | 16,500 | 11,900 |
| From the 85th percentile of recent certificates, with a later planner | Not run | 8,900 |

A producer's own turns are too rare to learn from. The percentile is kept. It is reduced by a tenth, because a long prefix reaches its
quorum first and would otherwise sustain itself.

A planner that shrinks only after two slow chunks and backs off two blocks later was worse: 7,100 for the combination, and 11,700
instead of 17,600 after a crash.

The combinations still miss the goal with 20% of stake (41 to 65%) and 33% (23 to 63%). With 3 cores a host instead of 1.6 they leave
68 to 85% and 21 to 44%, so saturation is not the only cause. After a crash, backups take the producers' turns and rounds are skipped early.
Attackers instead spend the committees' time on chunks that they withhold, and each loss multiplies the others. Pulls from the producer
cost a further sixth (13,200 to 10,900), because faulty members may each fetch a whole witness. Neither is fixed.

These figures are of commit acd015f. Of its 450 runs, 21 returned no output and were not repeated.

## Causes of the combinations' losses

Traces of each turn showed where the work goes. Figures are for 20% of stake and 30 s. Taking attacks away from `all-withholding`, on seed 2 with the
member's repair delay and the milder backoff below:

| Attacks | Transfers/s |
|---|---|
| A crash | 21,400 |
| `intermittent-endorsements` | 23,100 |
| With `withheld-parts` | 17,200 |
| With `withheld-votes` too, whose proposers stall their rounds: 21 blocks instead of 29 | 16,900 |
| With `excess-requests` too | 16,000 |
| The first two with `withheld-certificates` and `withheld-bodies` | 13,500 |
| All, which adds empty proposals | 9,900 |

Stalled rounds were the first suspect, but saturated hosts use them to drain their queues. The large factors are the faulty producers' own chunks, and the honest
ones that are lost because they are two blocks late and meet an empty proposal.

| Change | Result |
|---|---|
| A member derives its repair delay from its own arrival times. The producer's had fed back on itself, up to 446 ms a step | Kept: 7,700 to 10,200 for `all-withholding`, and 6 to 28% over four seeds on 25 hosts together with the next two. Applied to the producer too, it sent most members there at once. After a single lost part it slowed a healthy ramp, so it needs four |
| One miss makes a suspect | Kept: 18,000 to 18,800 for the first two attacks |
| The first growth assumes that at most a fifth fails. A third had sent the witness to 88 further members | Kept: 18,800 to 19,300 |
| A fixed delay of 30 ms while parts are lost | 18,300 instead of 19,300 |
| A hint closer to the recent certificates' lengths, or from only four blocks | No gain. The short window lengthened healthy committees |
| A target of 1,000 instead of 1,250 ms | A third of the lost chunks, but 9,500 instead of 10,300 for `all-withholding` |
| No backoff or smaller competitor after a timely third of endorsements | No gain over four seeds on saturated hosts, and none in addition to the fix below |
| Grants held for 8 blocks, because their recomputation invalidates a stalled shard's chunk in progress | Fewer lost chunks, no more transfers. Not kept |

Overload, a lost region and a power loss were unchanged on three seeds. Stragglers had 23,700 instead of 24,400/s, with a lower p99.

## A shard with many faulty replicas

With 200 validators, log-normal stakes and 3 cores a host, most shards kept up and one or two carried a tenth of their load. That matches the p99 of 38 s on real
machines. Each replacement lowered the budget to 0.7 of what recent, already limited chunks had, and an honest chunk raised it by at most a quarter. The
competitor's wait of 250 ms also counted as its latency.

A replacement now lowers only the temporary limit, and only if its own time shows that a whole chunk would have been late. Over 50 s and two seeds, the two
combinations went from 17,200 to 22,500/s, and the slowest shard from a tenth to half of its load. Saturated hosts gain nothing. Overload, a lost region, stragglers, slow links and a
crash were the same within 2%.

Passing over producers whose turns fail was not built. It would remove the waste of today's attacks after a turn each, but not that of a valid chunk of free
transactions, and under these attacks a fifth of honest turns fail too.

## Competing chunks and early blocks

A proposer preferred the newer chunk, so a faulty next producer could replace a late one. Preferring the one with more transactions fails because they are free. The
chunk of the parent's height now wins, which lets a faulty producer displace its successor for the one block that endorsements already buy (`displacing-chunks`).

A seed of the flood test lost an honest chunk: three faulty producers had left a block nearly empty, which counted as load, so the next closed at 400 ms. A producer that
had waited 250 ms needed 421. Closing early now also takes a late chunk.

## Review

A model that had not written these changes added `false-roles`, `displacing-chunks` and `skipped-regions`. It found that members intersected unsigned roles, so one relay could hide
all misses of a payload. The producer now signs them. All three together left 132% of the rate after a crash, and `displacing-chunks` with `selective-proposals` and
`false-roles` 121%, on three seeds.

On commit 34d9e56 the combinations left 55 to 69% at 20% of stake, and 31 to 65% at 33%. Its crash at 20% is about 9% lower than without the limit on an unused budget
(`test-limits.md`), on three seeds.

## Failed rounds and short committees

The simulator reproduced the loss on 25 machines with 25 hosts of 3 cores and log-normal stakes. Its failed rounds came from `withheld-votes`: only the proposer covered another
region's collector, so two faulty collectors could leave a region without certificates. Commit c68c275 has the prototypes. Figures are for 20% of stake over 50 s, on seed 1 or on seeds 1 and 2.

| Change | `all-flooding` | `all-delaying` | Kept |
|---|---|---|---|
| None | 21,900 in 44 blocks | 21,200 | |
| Every collector covers all regions | 24,100 in 50 blocks; 23,400 | 21,300; 20,900 | Yes, once the commit is 350 ms overdue, so that a healthy network sends no more |
| That, and first committees follow certificates of the draw without replacement too | 24,100; 23,700, with a p99 of 17.7 for 27.0 s and 16.5 for 19.6 s | 21,600; 22,600 | Yes |
| Both, and proposers mark producers of failed turns as late | 24,800; 24,700 | 23,900; 22,400 | No: a faulty producer can make its successor's turn fail |
| That marking alone | 24,300 | | |
| No temporary limit; no smaller competitor; no budget at all | 23,100; 22,300; 23,900 | | No: the first two together lower 42 saturated hosts from 7,900 to 6,100 |

The table's rates are of the prototypes. The kept code left 23,800 and 23,200 for `all-flooding`, 21,000 and 21,500 for `all-delaying`, and 23,500 and 23,200 for `all-withholding`.

A competing chunk also no longer halves the relay allowance. The simulator does not scale the allowance, so that has no measurement of its own.

Saturated hosts gained nothing: `all-flooding` left 7,900 with or without the collectors' change, 8,100 to 8,400 with the marking, and 7,900 if one wasted payload restricted its producer.
The guess that validators which do not endorse could simply be treated as crashed was not pursued, because the combinations leave only 9,400 to 17,800 even if they endorse every chunk.

On 25 machines, the kept changes together with the other commits up to 4b60df6 raised the rate from 5,480 to 5,860 of 6,250/s, and shortened the block interval from 1.23 to 1.02 s. These are single runs
on different machines. Before the attack, that network had a credit p99 of 1.64 s over 20 s without faults.

## Uneven budgets and failed producers

The commit "Prototype fairer budgets and ignoring failed producers" has a trace of every turn, and the prototypes below. The two commits after it refine the second one.

**Saturated hosts have little left to gain.** On 42 hosts with 20% of stake, `all-withholding` sent as many witness bytes as a crash, 4.6 million in the simulator's scale (seeds 2 and 3). Faulty
producers' chunks were a fifth of them, and honest chunks that no block included another 15%. The member attacks alone left 91% of the crash rate (seed 1). Each faulty producer has about one turn
in the 30 s, so nothing that learns from turns can remove its share.

**With spare CPU time, most of the measured shortfall is latency.** A rate over 50 s omits the transfers in progress at its end. On 25 hosts of 3 cores, seconds 30 to 90 of the attack carried 26,100 to 26,500/s for
`all-flooding` and `all-withholding` on seeds 1 and 2, so the first backlog drained. Seed 4 carried only 23,200 and 20,600. In a run of that seed, 19 of 59 proposers were faulty. The
run on 25 machines fits either case: its shortfall of 6% over 120 s equals its median latency of 7.5 s. It was not repeated for longer.

The trace showed budgets from 2 to 90 simulated transactions at one height, because increases and decreases are both multiplicative. Figures are over 90 s on those 25 hosts, for the three combinations on seeds 1 to 4:

| Rule | Mean transfers/s | Mean and highest credit p99 |
|---|---|---|
| None | 23,560 | 32 and 58 s |
| In a loaded network, each chunk moves a small budget halfway to the network's mean size | 23,860 | 28 and 53 s |
| The same only after a chunk within its target, and at most doubling | 23,800 | 27 and 38 s |
| Nobody waits for a producer whose latest announced chunk failed, and the competitor is small | 23,510 | 35 and 53 s |

| Other trial | Result |
|---|---|
| The second rule at 90,000/s offered without a coalition, six seeds | 72,500 instead of 71,000/s, with a range of 10,000 between seeds. The third rule gave 71,100 |
| The second rule in any network, on saturated hosts | 12,300 instead of 11,700/s (two combinations, two seeds). A lost region, stragglers and slow links were unchanged |
| Backoffs that stop at the mean size for four blocks | 11,800 instead of 12,300/s |
| Budgets of at most 1.5 times the mean size | 9,800/s |
| No rule for hot shards | Identical figures |
| The last rule with a competitor of the whole budget | A mean p99 of 27 instead of 35 s over seconds 30 to 90 (three seeds). It stalled the throttled shard of `recovery_continues_a_batch_that_a_late_chunk_applied_in_part` on all five seeds, which only half of the lowest budget gets through |

None is kept. A gain of 1% does not pay for another planner rule that cannot be checked on the reference network. The last rule removed the repeated holds of these attacks without a measurable gain.
A reviewer also evaded it in every turn: the producer cleared its record by announcing as the backup of an included chunk.

## Every attack on commit 039e246

[Coalitions](../docs/coalitions.md#results) has the method. A cell has the mean transfers/s, their share of the rate after a crash, and the highest credit p99.

| Behavior | 5% of stake | 20% of stake | 33% of stake |
|---|---|---|---|
| `crash` | 24,900 (100%), 5.6 s | 19,400 (100%), 18.3 s | 8,400 (100%), 29.7 s |
| `useless-endorsements` | 24,700 (99%), 5.8 s | 18,000 (93%), 18.4 s | 8,800 (106%), 29.0 s |
| `invalid-endorsements` | 24,000 (96%), 5.8 s | 22,000 (113%), 13.1 s | 17,300 (207%), 21.2 s |
| `late-endorsements` | 24,700 (99%), 5.2 s | 23,600 (121%), 7.1 s | 23,700 (283%), 12.0 s |
| `long-prefix-endorsements` | 24,700 (99%), 5.1 s | 21,500 (111%), 16.4 s | 19,800 (237%), 17.8 s |
| `intermittent-endorsements` | 24,900 (100%), 4.0 s | 22,900 (118%), 13.1 s | 12,300 (147%), 26.4 s |
| `excess-requests` | 25,000 (100%), 4.9 s | 23,600 (121%), 8.0 s | 23,400 (280%), 9.0 s |
| `withheld-parts` | 25,000 (100%), 3.9 s | 23,500 (121%), 10.6 s | 21,200 (253%), 13.1 s |
| `selective-parts` | 25,000 (100%), 3.9 s | 24,700 (127%), 5.7 s | 23,600 (283%), 6.7 s |
| `late-parts` | 24,900 (100%), 5.8 s | 23,500 (121%), 9.2 s | 23,200 (277%), 13.2 s |
| `false-roles` | 25,000 (100%), 4.1 s | 24,700 (127%), 5.8 s | 23,700 (283%), 7.3 s |
| `overstated-sizes` | 25,000 (100%), 3.7 s | 25,000 (128%), 3.8 s | 25,000 (299%), 3.5 s |
| `withheld-chunks` | 24,200 (97%), 7.5 s | 24,100 (124%), 8.9 s | 23,900 (286%), 18.0 s |
| `withheld-certificates` | 23,800 (96%), 7.7 s | 23,000 (118%), 16.4 s | 21,400 (256%), 20.8 s |
| `late-chunks` | 24,900 (100%), 6.1 s | 23,600 (121%), 14.2 s | 21,100 (252%), 20.6 s |
| `displacing-chunks` | 24,800 (100%), 7.1 s | 23,000 (118%), 18.1 s | 18,200 (217%), 23.0 s |
| `skipped-regions` | 25,000 (100%), 5.0 s | 23,500 (121%), 11.1 s | 23,200 (277%), 11.1 s |
| `withheld-bodies` | 25,000 (100%), 3.6 s | 24,900 (128%), 5.2 s | 24,900 (298%), 7.2 s |
| `empty-chunks` | 25,000 (100%), 3.6 s | 25,000 (129%), 3.6 s | 25,000 (299%), 3.5 s |
| `relay-flood` | 24,000 (96%), 8.1 s | 21,700 (112%), 21.5 s | 16,100 (193%), 26.9 s |
| `small-relay-flood` | 23,500 (94%), 7.9 s | 22,600 (116%), 15.0 s | 20,800 (249%), 23.1 s |
| `refused-parts` | 25,000 (101%), 3.9 s | 22,900 (118%), 10.7 s | 21,800 (261%), 13.3 s |
| `empty-proposals` | 25,000 (100%), 5.8 s | 24,500 (126%), 10.1 s | 22,300 (267%), 19.8 s |
| `selective-proposals` | 25,000 (100%), 5.3 s | 24,500 (126%), 9.2 s | 23,700 (284%), 17.7 s |
| `false-reports` | 25,000 (100%), 3.7 s | 25,000 (129%), 3.7 s | 25,000 (298%), 3.9 s |
| `withheld-proposals` | 24,900 (100%), 5.0 s | 23,600 (121%), 7.8 s | 24,000 (287%), 9.8 s |
| `stalled-rounds` | 24,600 (99%), 7.8 s | 23,500 (121%), 14.5 s | 21,900 (262%), 18.3 s |
| `withheld-votes` | 25,000 (101%), 5.3 s | 24,200 (125%), 6.5 s | 22,500 (269%), 11.9 s |
| `withheld-parts-two-layers` | 25,000 (101%), 4.7 s | 23,500 (121%), 12.8 s | 21,000 (251%), 20.5 s |
| `all-withholding` | 23,300 (94%), 8.9 s | 11,900 (**61%**), 26.9 s | 3,500 (**42%**), 30.5 s |
| `all-delaying` | 24,300 (97%), 10.5 s | 13,000 (**67%**), 25.8 s | 5,400 (**65%**), 30.1 s |
| `all-flooding` | 23,400 (94%), 11.6 s | 10,200 (**53%**), 28.0 s | 2,800 (**34%**), 30.4 s |

That table is of commit 039e246. Spare CPU time helps. With `--hosts 25 --cores 3 --log-normal-stakes --seconds 90` on
four seeds, a crash of 20% of stake costs nothing, and the combinations leave 84 to 99%, or 94% on average. The credit
p50 then rises from 1.3 s to between 5.7 and 8.5 s, and the p99 to between 16 and 58 s.

In one run of 4b60df6, 5 of 25 four-core machines with 200 validators and 16 shards used the attacks of `all-flooding` and
`overstated-sizes`, at 6,250 transfers/s for 120 s and an MTU of 1500. **The network did not keep up,** although the median
machine was only 35% busy: it finalized 5,860/s with a credit p50 of 7.5 s, 2.8% of the transfers were unfinished 6 s after
the load, and the mean block interval was 1.02 s. The history check and the audit passed.

## The combinations under version 5

The same commands in a development build, after committees could skip a region. Each cell is one run.

| Transfers/s | 5%, seed 1 | 20%, seeds 1 and 2 | 33%, seed 1 |
|---|---|---|---|
| `crash` | 24,793 | 14,819; 14,659 | 7,006 |
| `all-withholding` | 24,536 | 11,273; 10,325 | 2,210 |
| `all-delaying` | 24,294 | 10,657; 11,977 | 6,149 |
| `all-flooding` | 24,703 | 7,966; 10,838 | 2,001 |

With 20% the shares rose to 64 to 77%, against a target of 85%, but **only because the crash became more expensive:** 14,700 instead of 19,400/s, while the combinations fell by 8 to 13%.
The simulator's cost model has changed in between too, so the cause is open. No new defense was tried.

## The cost of the crash came from a withdrawn budget target

The previous section ran while budgets aimed at 700 ms in a congested network, which 6af4d046 withdrew. These are the same commands on 9d4de6a7, one run each.

| Transfers/s | 5%, seed 1 | 20%, seeds 1 and 2 | 33%, seed 1 |
|---|---|---|---|
| `crash` | 25,120 | 20,019; 16,994 | 6,629 |
| `all-withholding` | 25,421 | 7,912; 11,344 | 2,354 |
| `all-delaying` | 24,560 | 12,017; 14,743 | 4,915 |
| `all-flooding` | 25,023 | 10,122; 11,853 | 2,083 |

With 20% the shares are 52 to 72%, against 53 to 67% on 039e246. **The rise to 64 to 77% was no gain.**

On 0ebc38c7, before speed reports, regional committees and segments in a backlog, a crash left 19,882 and 17,956/s with 20%, and 6,624/s with 33%. `all-withholding` with 20% left 8,974/s there on seed 1.
So the fall from 8,400/s with 33% precedes those changes, and its cause is open.

| One change to 9d4de6a7, crash of 20%, seed 1 | Transfers/s | Credit p99 |
|---|---|---|
| None | 20,019 | 13.4 s |
| A target of 700 instead of 1,100 ms in a loaded network | 16,695 | 18.1 s |
| 1,250 ms | 21,874 | 11.5 s |
| No validator is marked as slow | 17,464 | 19.8 s |
| Clients that reroute nothing | 20,482 | 15.3 s |
| Budgets fall only after a chunk that is two blocks late, and ignore the time of segments | 19,684 | 17.5 s |

Two seeds of one build differ by 15%, so these single runs justify no change. The 700 ms row reproduces about three fifths of the earlier loss.

## The largest term under version 5

Before building a defense, we measured the most that it could gain, by taking its attack out of `all-withholding`. One run each of
`basalt-sim --load healthy --hosts 20 --rate 40000 --seconds 20 --seed 1 --coalition 20`:

| The coalition | Stands for | Transfers/s | Share |
|---|---|---|---|
| Crashes | | 34,400 | 100% |
| Uses every attack | | 20,100 | 58% |
| Withholds its proposals instead of falsifying them | Voters that reject every empty or false proposal | 20,300 | 59% |
| Proposes honestly | Any defense against proposers | 19,900 | 58% |
| Produces honestly | Any defense against withheld certificates and bodies | 26,200 | 76% |

Empty proposals were the largest term of the [earlier trace](#causes-of-the-combinations-losses), so the plan was to reject them or to include chunks a block longer. Here even a perfect defense gains nothing, and neither was built.
Faulty producers are now the largest term, and even honest ones would leave the coalition below 85%. The rest is from the members' attacks, which raise the bytes between regions from 5.4 to 12.8 kB a transfer.
Passing over failed producers [gained nothing](#uneven-budgets-and-failed-producers). **The target stays missed.** Untried: a limit on what a member may pull from producers across all shards.
`combined_attacks_of_a_fifth_of_stake_leave_85_percent_of_the_rate_after_a_crash` is the expected failure, at 50% on ten hosts.

**False speed reports** are a limit by design. A third of stake that reports no latency lowers the median to the honest quartile, so up to 30% of stake loses its duties, and the third holds 33 of the remaining 70.
That takes honest latencies that differ widely, and affects neither proposers nor committees. Comparing with the upper third instead of the median would resist it, but changes the thresholds that the reference network has measured. It was not tried.

**A crash of 33% of stake** is a limit by design too. A certificate needs over two-thirds of its seats, so with 67% running only the longest committees certify: on those 20 hosts most had over 9,000 seats instead of about 60, which is
every validator. Each survivor then validates every shard, and the network carried 19,000/s, as it does 6,600/s on 42 hosts. Drawing committees without absent validators would avoid that, but would let faulty proposers choose the members.

With the documented command on b8ba027e and the carried timeouts, at 20% on seed 1, a crash left 19,400/s, `all-withholding` 8,700, `useless-endorsements` 20,100 and `withheld-certificates` 24,800. The other single attacks were not repeated.

## Version 6: what each attack costs, and the most that defenses could gain

`basalt-sim --load healthy --hosts 20 --rate 40000 --seconds 20 --coalition 20`, seeds 1 and 2. Each row takes attacks out of `all-withholding` on d0606d97.

| The coalition | Transfers/s | Share |
|---|---|---|
| Crashes | 35,100; 33,500 | 100% |
| Uses every attack | 18,000; 18,800 | 54% |
| Makes no excess requests | 19,800; 21,300 | 60% |
| Proposes honestly | 19,900; 21,300 | 60% |
| Withholds no parts | 23,300; 22,700 | 67% |
| Produces honestly | 22,600; 23,700 | 68% |
| Endorses every chunk | 30,100; 28,900 | 86% |

The last row suggested that recognizing intermittent endorsers would meet the target. It does not: that row gains from the coalition's endorsements, which no defense can obtain, and which a crash does not give either.

| Defense, on a build with 19,000 and 20,200/s | Transfers/s | Growths, of 45 |
|---|---|---|
| A missed endorsement of a grown committee marks a member under load too | 18,400 | 45 |
| A silent member stays so until it misses under 45% | 18,500 | 30 |
| Both | 19,600 | 31 |
| Silent from a miss rate of 55% instead of 86% | 19,000 | 34 |
| First committees of 1.1 instead of 0.8 times the recent spare seats | 21,300; on c537f8e2, 19,800 and 21,200 against 21,300 and 23,500 | 31 |
| A producer serves an eighth of a payload to each member, and all of it to two, or once half of a region asks | 17,700; 18,600 | 54 |

None is kept. Fewer growths cost as many copies in longer committees. The quota hardly lowered the bytes between regions, probably because most payloads have few parts and the coalition often is half of a region's members.
It is in the commit "Prototype a quota for the parts that members pull from a producer".

**The target is out of reach of local defenses.** On c537f8e2:

| The coalition | Stands for | Transfers/s | Share |
|---|---|---|---|
| Crashes | | 35,700; 36,700 | 100% |
| Uses every attack | | 21,300; 23,500 | 62% |
| Relays and requests honestly, and its endorsements are all useless | Perfect defenses against members and relays | 22,300; 25,900 | 67% |
| Relays, requests and endorses honestly | | 30,200; 34,100 | 89% |

A crashed validator is sent nothing, and a backup takes its turn. One that answers probes still gets a fifth of all copies, and wastes a fifth of the turns. With saturated hosts the turns alone leave 80%, unless its endorsements shorten the committees.
Meeting 85% would take a rule that removes validators from the draws for what they fail to send, which faulty proposers could use against honest ones.

**The expected failure had stopped showing this.** It measured 10 s of seed 1, in which the crash's onset left 38,000/s and the attacks 33,000/s, or 87%. The next 10 s had 55,100 and 20,700/s.
It now sums 20 s of seeds 1 to 3, which leave 58, 58 and 74%, or 63% together. Its limit and its attacks are unchanged.
