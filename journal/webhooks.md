# Webhooks

## Problem

A partner that cannot hold a stream open needs the verified feed as HTTP requests: at least once, in order for each account, and without a loss
while its receiver is down.

## Decisions

The alternatives were rejected on paper, and not built.

- **A client of `stream_events`, not a part of the node.** The node then calls no outside URL, and the relay inherits the proofs and the failover.
- **The ledger is the queue.** The relay delivers one block, syncs the next height, and only then polls the feed again. A spool on disk with a
  position for each account would let other accounts pass a message that the receiver refuses, but needs a size limit and its own recovery. The
  cost of the barrier is that one such message stops the relay's whole feed. Relays with disjoint `--shards` are independent.
- **Up to 100 events of one account and block in a message.** Order means one request in flight for each account. With one event in each, an
  account would get 20 events/s at a round trip of 50 ms; now it gets up to 2,000.
- **The id is the incarnation of the height, the height, the account and the part.** It needs no stored state, and a height that a restart has
  replaced gets new ids, which a receiver does not drop as duplicates.
- **The cursor lists the restarts that the receiver knows.** Their difference from the trust file gives the last kept height, also after several
  restarts or a sibling one. The relay never accepts a restart by itself, as the SDK does not.
- **No status is final, not even 410.** Skipping a message would be a silent gap.

## Measurement

One run, with the development profile, on a 32-core machine at a load average of about 215. A network of 4 validators and 2 shards had executed 20 s of
the skewed workload at 5,000 transfers/s over 10,000 accounts. The relay then delivered heights 1 to 32 to a Node.js receiver on loopback that parsed each body.

| Figure | Value |
|---|---|
| Messages, events | 78,500, 199,972 (two for each of the 99,986 transfers) |
| Wall time | 9.7 s: 8,100 messages/s, 20,700 events/s |
| CPU time, with the proofs | 8.4 s: 42 µs for each event |
| Peak resident memory | 80 MB |
| Resident memory with a dead receiver, after 6, 12 and 18 s | 58 MB each time |

Over a real network the limit is `--concurrency` divided by the round trip: 320 messages/s for 16 and 50 ms (computed).

The Python package `standardwebhooks` verified the messages of one account, among them a reference with a quote and a non-ASCII letter.

## What failed

A test with `protocol.retention_blocks=8` waited 100 s in vain for a pruned height, probably because a store deletes only whole segment files.
The test now uses a proxy that answers `not_retained`. The first version stopped only if that error named the missing heights, which it need not.
