# Peers that lie during a sync

## Problem

A peer's unverified word must not cost more than its crash. Sync, slices and recovery verified all data, but their tests only had peers
that forge or stay silent. A review of every message found two further kinds of fault: a source that is just useful enough to stay
preferred, and work that costs the sender no ban.

## Slow sources

The first attempt of each request preferred a nearby peer, and any progress made the next attempt the first again. A crashed peer
costs a timeout and loses the request. A peer that serves one item just in time kept all of them.

Times are from `lying_sources` in the simulator, on seed 1, in seconds.

| Lie | Before | After | With a crash instead, after | Change |
|---|---|---|---|---|
| Two neighbors claim a far head and serve one block at a time; 60 blocks | 28.9 | 1.2 | 0.3 | Failures for each claimant, and a draw by stake |
| The nearest replica serves one history record at a time; 90 blocks | 112.9 | 13.7 | 15.8 | Only a full answer restores the preference |
| It serves one chunk or header at a time; 70 blocks | 14.8 | 0.7 | 0.7 | A replay of old chunks prefers no replica |
| It serves each of 74 parts after 1.3 s | 13.8 | 2.3 | 2.2 | The fastest source, with probes |
| It does that, and alone offers the newest snapshot | 13.8 | 8.8 | 2.2 | A slow download yields after 6 s |
| Every source serves a slice's 16 parts after 1.3 s | 71.8 | 53.8 | 54.9 without delay | The pace includes the transfer |

Options that were not built:

- A window of requests for each source needs no timing, but multiplies the bytes in flight by the number of sources.
- Trying every unknown source while the best is slow stalls a node on a slow link, because most drawn holders store nothing.
- Drawing every peer by stake would let one large faulty replica take nearly all retries. It is safe only with a count of failures.

## Work without a ban

| Input | Cost | Limit |
|---|---|---|
| A forged own vote at a far height, whose epoch is unknown | A pairing on the event loop, for each message | One failure for each peer and epoch |
| Reports of another process | 1,024 signatures a block and peer on the event loop | 16 |
| Old headers, or those of an unknown epoch | A job and a block read, without a limit | 64 a block and peer |
| Requests from many hosts | 8 each in one FIFO queue, so honest requests timed out behind them | Fair queuing by stake |
| The same, answered from memory | 32 MiB a block and host, encoded on the event loop | 64 MiB in all, then shares by stake |

Ordering the queue by virtual finish time would make a small validator's request for 64 items wait for 64 items of every flooder. The start time does not.

## Inputs that needed no change

False heights and states in head replies only replace a missing reply. Invalid slice shares, certificates, parts, blocks and conflicts cause a ban.
A false inventory costs one timeout. Votes that are kept for their voter affect nobody else.

## What still exceeds a crash

- Each lying host costs one timeout before it ranks last, and a false or slow snapshot offer costs 6 s.
- A source may take up to 400 ms for each part without being probed. If every replica is faulty, they can take 1.5 s.
- While a peer claims a higher head, the second and third timeout votes go only to the collectors.
- Flooders take their stake's share of a node's serving thread, because their requests look like those of a repair.
