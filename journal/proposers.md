# Proposers that no minority can choose

## Problem

In version 1, the `late` bitmap of a block decided who replaced an absent proposer and who relayed
proposals, and nobody could check it. A fifth of stake proposed 200 of 200 blocks, and 24 of 200 validators
halted the chain. Without the bitmap, however, every stopped base proposer costs a round of about 1 s.

All figures below are from the simulator, with 40 validators in four regions unless stated.

## Rule

A record about another validator may add a backup, but never removes a proposer or a path to the voters.

| Use in version 1 | Now |
|---|---|
| Replacement proposers | Drawn from all stake. Round 1 no longer prefers another region, because a coalition with a label of its own would get most of those rounds |
| Collectors | Drawn from all stake. An absent one gets a backup |
| Proposal relays | Chosen from the proposer's own observations, and a voter requests an overdue proposal |
| Peers for fetches | Half of the attempts ignore absences, instead of one in eight |
| Chunk producers, aggregators, witness relays | Unchanged, because all nodes must agree on them and a stopped one costs chunks. A false absence ends with the next honest block, which now always waits for acknowledgements |
| Order of witness relays | The producer's pings alone. The 16-block history would always hold a coalition's records |
| Byte budgets | Have a floor; see below |
| Start of the next height | Certificate times must outweigh the blocks that were on schedule. Without that, early empty blocks took every node off the schedule |

Resending a proposal to all missing voters was not built. It costs a slow proposer up to 800 copies, and for
a block proposed at 600 ms it arrives after the voters' timeout. Relay resends alone kept every honest round
in a run of 400 blocks against a third of stake, so the request is argued, not shown, to be needed: it covers a
coalition that is the fastest in every group.

| Stake | Blocks of 1,500 | With absent proposers replaced (smaller networks) |
|---|---|---|
| 5% | 69 (4.6%) | 2 of 3,000 heights taken from honest proposers |
| 20% | 291 (19.4%) | 177 of 700 blocks (25.3%) |
| 33% | 525 (35.0%) | 18 of 400 heights taken |

No honest base proposer lost a height, so the only remaining lever is a withheld reveal. The search of
`SteerProposers` is much weaker than a plan over hundreds of heights, so the tests also require that count to be 0.
The third of stake also withheld its chunks, and a third of the first submissions were refused retryably.

## Skipping

| Option | Verdict |
|---|---|
| The rotating pings | Too old: a rotation of 800 validators takes 100 s |
| Heartbeats of upcoming proposers | Half of the messages, but they do not show a slow link, and a proposer behind one builds empty blocks |
| Pings with a fixed limit | A slow network would skip every proposer, lose every reveal, and so enlarge the committees |
| Pings relative to the fastest other proposer | Kept. A healthy network of 800 sends 1,600 pings a height (calculated) |

| Fault of 8 validators | Chunks of 240 | Latest finality after the height's start |
|---|---|---|
| Stopped | 240 | 567 ms, with up to 4 skipped rounds |
| A region of 10 cut off | 240 | 569 ms |
| 300 ms more each way | 240 | 425 ms |
| 150 ms more each way | 240 | 810 ms |
| 500 ms of jitter and 2% loss | 239 | 834 ms |
| Writes of 1 s | 240 | 408 ms |
| CPU 100 times slower | 240 | 974 ms. Pings do not show it, so nobody is skipped |

Every height started on schedule. At first, only the seed bias level limited declines. With nine of ten
validators stalling, the voters then skipped round after round, up to round 28, and 8 of 30 seeds recorded wrong
absences. Now a slow voter ignores declines, so they have no quorum while over a third of stake is slow:
round 1 at most, and 0 of 30 seeds.

## Budget floor

Empty blocks from a third of stake held the byte budget at its minimum of 32 kB in 12 of 40 blocks, with 12
validators. Taking the best of several blocks would delay the response to real overload by as many blocks, and a
shard stalls after four. Instead a producer tells its replicas when its chunk is certified, and that size is a
decaying floor. The lowest budget was then 81 kB. A first version read the next height's deadline, never decayed,
and stalled a throttled shard.

The floor hardly helps against producers that withhold their own chunks (47 kB instead of 40 kB at the lowest).
Relays that confirm a part and drop it also remain: beyond the spare parts, they cost chunks.
