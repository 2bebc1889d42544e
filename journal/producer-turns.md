# Which replica produces, and whose chunk yields

## Problem

A model that tested the protocol stalled a shard in three ways with one faulty replica of four, which had under 3% of stake.

| Way | Cause |
|---|---|
| It sends nearly empty chunks a block late. 16 of 600 transfers executed | Proposers prefer a late chunk to the next producer's. Turns rotated over regions first, so the only replica of one of two regions had every second turn |
| It shows endorsements and never a certificate. 80 to 88 of 90 blocks lacked the chunk | The next producer waits for such a chunk, and the same rotation |
| The three honest replicas have slow disks. 60 of 60 blocks lacked the chunk | Demotion had no limit for a shard, and left the faulty replica as the only candidate |

Without any faulty node, stopped replicas also kept all turns while the running ones were demoted.

## Decision

**Local, in every version** (`HeightContext::may_displace_turn`). A turn does not yield to the replica whose turn is next. Outside a loaded network it yields to nobody once
the shard has had no timely chunk for 8 blocks. The waiting producer and the proposer's ranking share the function.

**Version 6** (`Feature::TurnCycles`). Members check a manifest against the schedule, so it needs a version.

- Each candidate has one turn per cycle. The cycle alternates between the halves of the list sorted by region and id, so neighbors are in different regions unless one region has half of the candidates.
- If fewer than three present replicas run, or a third or fewer of the running ones, the demoted ones that run are candidates too. The rule only adds candidates, so a proposer that omits acknowledgements gains nothing over version 5.
- A replica runs if one of three blocks has its acknowledgement, however late, or a recent one its confirmation. The chain state stores the others for each open height.

Headers of version 6 keep the hash domain of version 5. Their format and what they prove are the same, the version is inside the hash, and verifiers that follow the documented formula keep working.

## What failed

1. **Never preferring the late chunk of the next producer.** With two honest replicas on a throttled link, one lost every chunk to the other's smaller competitor, and never learned a smaller size. The shard
   had 6 chunks in 12 blocks, where the test requires 8. A late chunk that follows a timely one is therefore always preferred. The only faulty replica of a two-turn cycle can thus cancel every second honest turn, but not all.
2. **Swapping two adjacent turns in every second cycle,** against two colluders that alternate with the honest replicas. It passed an exhaustive check of every coalition of up to half of 12 candidates. But a swap lengthens
   a replica's gap by one. With one honest replica of four that is 4 blocks, which counts as a stall and refuses transfers: the overlay test with three faulty replicas failed on 4 of 6 seeds, against 0 of 14 before. It also put
   neighbors into one region. The limit of 8 blocks replaced it, and needs no version.
3. **Protecting one turn in every k,** on paper. It wastes up to a k-th of all chunks under honest overload.
4. **Measuring silence against the newest acknowledgement and removing silent replicas,** on paper. Two faulty proposers in a row could have silenced all honest replicas.

## What remains

- In a loaded network, colluders with every second turn, or every third with the two-block hold, still cancel the others' turns.
- Colluders with over half of a shard's candidates can end each run with a timely empty chunk and displace the next honest one.
- A shard of version 5 can still be left with one candidate, until version 6 is active.

## Cost

Slow replicas produce more in shards with few others. A region's share of chunks now follows its number of replicas. A single shard whose chunks are always late builds one competing chunk of half the size about every 10 blocks.
With two candidates, each producer competes instead of waiting. None of this was measured on the reference network.

## Tests

`turns.rs` of the simulator runs five producer attacks with one faulty replica in one to four regions under versions 5 and 6, beside slow disks, with a quarter of stake stopped, and with two colluders. It requires
every transfer that an honest replica accepted to execute within 7 blocks, or 14 with colluders. The attack `withheld-certificates` turned out to make nobody wait, because other aggregators deliver the
certificate, so two further tests drop half of the endorsements instead.

`body_enters_each_region_once_and_no_replica_has_to_fetch_it` failed on 11 of 40 seeds with the new order, against 1 with the old. Most of those were the body of block 3, which is sent before the test starts to observe, so it now
counts only the six heights that it measures. A block overtakes a body under either order: 32 seeds of 24 blocks had 11 fetched bodies under version 5, and 6 under version 6.
