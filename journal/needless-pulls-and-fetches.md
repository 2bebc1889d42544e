# Pulls and fetches of data that is already on its way

On real machines, repair pulls added 10% to the witness bytes on lossless links. With large chunks, replicas fetched 5.8 MB/s of
bodies beside 11.2 MB/s of multicast. All figures below are simulated, in virtual time, with `basalt-sim --load CASE --seconds 8`.
*Step* is the first 5 s after an idle network gets its load. *Pulls* are part requests divided by parts sent to members.

## Repair pulls

Counting pulls by repair step showed two causes. After a step, the producer's delay is still that of idle chunks, 30 ms, and members
go through all standbys to the producer. In a steady state nearly all pulls are first ones, by members whose relay has a queue.

| Rule, by itself, at 25,000/s | Seeds | Pulls in the step | Steady pulls | Part bytes |
|---|---|---|---|---|
| The producer adds 25 ms for each part beyond the expected size, up to 100 ms | 1-3 | 6.2 to 2.1% | Not measured | 829 to 789 MB/s in the step |
| A member waits 1.5 times its longest recent gap, up to 100 ms more | 0 | 6.8 to 5.4% | 2.8 to 0.3% | 990 to 962 MB/s when steady |
| The same with 1.2 times and 60 ms | 0 | 6.8 to 5.8% | 4.0 to 1.2% with 0.5% loss | 1,004 to 971 MB/s |
| Twice the seventh longest gap | 1-3 | 6.2 to 6.1% | Not measured | |

The second rule as first written was slower with stragglers on all four seeds: a credit p99 of 4.72 instead of 4.33 s. A relay with
300 ms of delay looked like a queue, so members waited longest when they should have pulled. It now applies only while no recent
gap is 50 ms above the producer's delay and no part was lost. A bound of 100 ms gave 4.58 s, and 50 ms leaves 0.8% of steady pulls.

| Both rules, before and after | Pulls, % | Chunks, % | Credit p99 of each seed, s |
|---|---|---|---|
| Step to 25,000/s | 6.4, 1.3 | 100, 100 | 1.84 1.78 1.79; 1.79 1.78 1.76 |
| Step to 50,000/s | 8.4, 1.1 | 97.4, 100 | 3.05 1.98 2.02; 1.96 1.94 1.94 |
| The next 8 s at 50,000/s | 3.1, 0.6 | 87.2, 99.4 | 5.23 3.55 2.64; 2.01 2.80 2.05 |
| Power loss at 25,000/s | 4.6, 2.9 | 99.0, 98.7 | 1.95 2.93 2.66; 1.92 2.83 2.93 |
| Region loss | 5.7, 4.3 | 65.1, 67.9 | 6.46 6.76 6.58; 6.27 6.29 6.45 |
| Stragglers | 9.0, 6.6 | 79.0, 80.2 | 3.37 4.88 4.40 4.68; 4.14 5.13 4.31 4.17 |
| Stragglers, seeds 4 to 11 | 8.9, 6.7 | 82.1, 84.1 | 3.86 to 4.81; 3.98 to 4.95 |

50,000/s is near the limit of the simulated hosts, so a few percent of bytes decide whether chunks become late. Over all 12 seeds,
the mean p99 with stragglers is 4.38 s before and 4.39 s after. With a power loss it rose by 0.05 s, well within the spread of
its three seeds. Faulty relays can delay a first pull by at most 100 ms, and only until one of them withholds a part.

## Bodies

The `--load` cases have four regions and fetch at most 4% of their multicast bytes, so a delay showed no clear gain there. The waste
needs a block that overtakes the body: one region, 24 validators, 2 shards and 4,000 transfers a chunk.

| Design | Fetched, beside 7.5 MB/s of multicast | All traffic, scaled to 64 shards |
|---|---|---|
| Before | 3.57 MB/s | 1,406 MB/s |
| A replica on the committee keeps the chunk that it validated (not kept) | 1.86 MB/s | 1,353 MB/s |
| Every replica waits 100 ms | 0 | 1,298 MB/s |
| 4 ms for each part, up to 100 ms, except at the next producer (kept) | 0.22 to 0.28 MB/s | 1,297 to 1,316 MB/s |

Reads waited 0 ms at the p99 in every row. If a producer fails before its multicast, the other replicas apply its chunk up to
100 ms later than before, but the next chunk is not delayed. Keeping validated chunks helps only the 8% of replicas that are
members on the reference network, and would leave the fetch path nearly unused in small simulations.

The wait is now 8 ms for each part. With 4 ms, the last replicas' fetches had risen to 7 to 12% of the multicast bytes, depending on the order of turns, and with 8 ms they are 6%. Sending the next producer's copy first, and letting it wait too, gave 5 to 12%.

## Buffer copies

A producer copied its witness once for the first payload and once for each growth. The data parts are now slices of one buffer.
The simulator does not charge for that copy, and we did not time it. Three copies of each part remain outside the transport:
its encoding at the sender, its decoding at the receiver, and its concatenation in `decode_witness`.

## A test whose overload was no longer one

On seed 3, 80,000/s for 6 s no longer kept the included share below 75%, so `shards_leave_the_two_block_cycle_within_five_seconds_of_a_backlog` failed in its set-up.
It now continues the same load for 6 s more in that case, and requires that share of those. Its other limits are unchanged, and so are the runs of the other seeds.
