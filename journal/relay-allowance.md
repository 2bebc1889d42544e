# Limiting what relays forward

Relays cannot validate a witness. Faulty producers sent 8 MiB with one part withheld, so that nobody could ban them,
or with padded signature hints. With 60 of 200 validators doing so, simulated traffic rose from 0.25 to 246 GB in 31 blocks.

| Option | Result |
|---|---|
| A fixed limit per shard | It must admit a hot shard's 2.7 MB, so it saves only two-thirds. Not built |
| Ban a producer that does not answer a pull | A crashed producer looks the same. Not built |
| A limit from the last `witness_bytes` | Nobody endorses that field. Not built |
| A limit on the manifest's size times its recipients | Each relay sees one manifest. Showing each the layout with the fewest parts that includes its index multiplies the traffic by 13 (calculated) |
| Limits on the number and size of parts, from endorsed transaction counts and the inbox | Kept. Any combination of manifests gives at most twice the allowance |

A relay does not ban for an excess, because after a restart it knows fewer blocks than the producer. For the same
reason members do not apply the limit.

With 21 of 64 validators faulty and 4 idle shards, over 30 blocks, every honest chunk was included. The allowance was
33.5 MB a turn, where one unrestricted turn can cause about 1 GB.

| Attack, with sizes up to 8 MiB | Turns | Most bytes relayed in a turn | All traffic |
|---|---|---|---|
| One part withheld | 46 | 21.8 MB | 0.33 GB |
| Padded hints, with all recovery parts | 42 | 38.3 MB | 0.58 GB |
| A different layout for each relay | 46 | 14.4 MB | 0.39 GB |

Since that run, members also reject surplus hints and ban their producer.

A simulated shard of 4 validators that went from idle to 5,800 scattered transfers a second had witnesses of 0.15,
0.84, 2.12, 2.82 and 2.97 MB in consecutive blocks, all through relays.

The price is a ramp: an idle shard of the reference network starts at 430 kB and can pass 2.7 MB in its third chunk.
The slack that permits this also lets a faulty producer of a busy shard cause about ten times an honest turn's
traffic (calculated for 25,000 transfers/s).

The relay queue limits what that does to other shards. The transport's queues are FIFO and the protocol does not
know the link rate. Pacing all parts at an assumed rate would slow the busiest relays on faster links, so only a
shard's bytes beyond 4 MiB wait. It has a unit test, but no measurement on real links.
