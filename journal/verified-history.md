# Statements and events from one node

**Problem.** The SDK checked a page against the balances at its ends, and asked a second node for the rest. Two nodes could omit entries that cancel, or
forge a counterparty. [records-review.md](records-review.md) has the rules that replace this.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Balances of a page | Forward from the record below it; backward from the newest one | Backward. It needs no record below the page, which may be pruned, and a transaction is no larger than its hash |
| A shard's feed | A verifier that holds heights until their credits apply; stateless pages that read one chunk ahead | Stateless, so any node continues and the gateway shares it. At the head, each chunk is read twice |
| Its evidence | Records and batches; whole chunks | Whole chunks, as replicas store them. Signatures make that 43 bytes for each event of mostly same-shard transfers |
| Heights before version 5 | Each block and its chunk; chunks by their pointers | Pointers. A block of 64 shards is larger than an idle chunk, and one of an ended epoch costs a link |
| The scan's cache | Bound to the activation block; to the hash of each window's newest chunk | The chunk. It also works before the activation, and a restart cannot leave it wrong |
| Credit details from release 0.4.0 | Refuse; read the source chunks | The source chunks, so that the new wallet works during a rolling upgrade |

A record above 4 MiB is not divided. One height's proof must fit the 64 MiB of a response.

## Checks

- Random chains have omitted, late and minimal chunks, partly applied batches, locks, openings and an activation. Ranges at every height agree with a model that reads
  no record.
- 57,600 seeded alterations of account pages, shard pages, locks and balance proofs yield the truth or an error.
- Of 18 planted bugs, each of which weakened one check, those tests found 17. They missed a last entry from an earlier block, whose empty inbox made the page
  look complete. An alteration for it was added, and finds it.
- On 20 validator processes at 500 transfers a second, the feed's 24,766 events had consistent balances. The statements of the six busiest accounts equaled both the
  feed and the node's JSON. Against 8 nodes of release 0.4.0, both releases printed the same CSV of 887 entries.

## Measurements

Single runs with the dev profile, on 32 shared cores with a load average of 50 to 100.

| Case | Result |
|---|---|
| Decode and verify 1,000 credits at 1,000 heights, median and worst of 9 | 8.4 and 15.4 ms; 690 bytes each |
| Fetch 1,000 credits at 992 heights from a replica, and through a node without the shard | 17 to 45 ms, and 28 to 123 ms; the first request is the slowest. 291 kB |
| `basalt statement --last 1000` for them, with its start and read barrier | 111 and 108 ms |
| Decode, verify and convert a shard's events | 620,000 a second |
| From a block's timestamp to its events in `basalt events` | 1.0 to 1.2 s |
| 2,232 entries through a link of 64 kB/s, from one node | 7.3 s, 444 kB |
| The same with 8 nodes behind that link | 22.0 s, 1,351 kB |
| The same, hedging only after the last page's time | 18.1 s, 1,112 kB |

The first page is still downloaded about three times. Not hedging while bytes arrive would avoid that, but lets one slow node delay every page. My first
version of the hedge delay gained nothing, because the two short balance requests between the pages reset it.

Pausing all four replicas of a shard for 9 s stopped the merged feed for that time. No other node has the shard's last chunk, and yielding later heights
would break the single position. The feed at first gave up after the 15 s of a read, and now waits for 120 s.
