# A core for the proposer's messages

## Problem

Without a region, at 25,000/s on the reference network (commit d0606d97, 48 heights), four blocks held only 12 to 20 of their 64 chunks, although nearly all were certified 150 to 350 ms before the
deadline. In all, 255 chunks that had been certified over 100 ms before a proposal were missing from it. Each such block starts the two-block cycle for most shards.

A block records when its proposer read each certificate. That was 10 to 25 ms after the aggregator had built it on most proposers, over 80 ms on 13, and 200 to 400 ms on the worst.

## Causes

1. **The proposer's thread had a sixth of a core.** On the machine of one such proposer, the network threads together ran for 20 ms and waited for 115 ms in each sample of 28 ms. A proposer reads its certificates in one queue with an acknowledgement
   from every validator. Once it is 100 ms late, its [watchers](liveness.md#proposers) alert all voters, which adds a ping and a reply for each: 48 alerts in 50 s, and none in the healthy case.
2. **Each poll summed the acknowledged stake once for each missing shard,** up to 64 times 800 validators, from the moment when the acknowledgements were aggregated. One stall began at that moment. A model that read the same trace found this; its cost was not measured alone.

Blocks that list up to 785 validators as absent probably have the same cause: their proposers had not read those acknowledgements yet. A record without a timely quorum counts no misses, so it makes nobody lose a duty.

## Change

The sum is computed once. While `Node::has_central_duty` holds, the event loop gives its thread niceness -10, like the jobs that build chunks. Beside seven other network threads, the tunnel and 16 validation threads, its share of four cores
rises from 0.3 cores to a whole one (calculated from the kernel's weights).

The duty covers the first four proposers of this height and of the next, because voters ping them a height ahead, and the collectors and a relay that is forwarding a proposal.
Networks of up to 32 validators have none. Without `RLIMIT_NICE` nothing changes. A peer that floods such a node now takes up to a core from its validation, for two heights.

## Options

| Option | Verdict |
|---|---|
| Niceness -10 for every network thread | Not built. Five of a machine's eight were runnable at once, so the proposer would still share with four that copy witnesses |
| Acknowledgements through relays | No. The proposer judges lateness by arrival, so a faulty relay could make honest validators absent in an honest block |
| Certificates first in the inbound queue | No. The sender chooses the priority, and the transport's work for each packet comes before that queue |
| No alert about a proposer that still answers | Not built. Skipping a slow proposer is the alert's purpose |

The simulator's cloud hosts model the niceness. They share cores evenly and starve no thread as Linux did, so they show little: 483 and 455 ms from the proposal to the median finality, without and with it
(`basalt-sim --load region-loss --cloud --hosts 100 --seed 1`, one run each, of 14 and 12 s).

## On the reference network

One set of machines, 25,000/s without a region, about 50 heights for each run. Both changes were measured together, and beside [previews](certificate-previews.md) and changes to the chunks.

| | d1a81146 | 6e67c5fe, three runs with different switches |
|---|---|---|
| Chunks that were certified 100 ms before a proposal and are missing from it | 141 | 0, 1, 0 |
| Proposers that read the median certificate over 80 ms late | 9 | 0, 3, 1 |
| That delay in the 90th percentile height | 119 ms | 33, 22, 23 ms |
| Most validators that a block lists as absent, of which 200 were stopped | 595 | 204, 208, 202 |

The cost to the other threads of such a machine was not measured alone. In one of those 150 heights a proposal reached half of the voters 200 to 400 ms late. The proposer's machine was slow for its other validators too, but a burst that overflows the
transmit queue sooner at the higher priority is not excluded.

## What remains of the voting

| Without a region, ms after the proposal | Limit | Measured, where previews came early enough |
|---|---|---|
| A quorum has the proposal | 80 | 111 to 123 |
| It has the prevotes | 160 | 214 to 240 |
| The median validator has the commit | 230 | 312 to 353 |

Each step waits for 89% of the surviving stake, and so for the slower machines. [Spreading the collectors' work](vote-relays.md) gained nothing. A skipped round is not on this path: its proposals came as soon after the certificates as others.
The first height of a cut whose proposer is lost was proposed 849 ms after its start, in round 1. That wait is the detection of the cut, and was not changed.

The proposer still waits until 600 ms for a missing chunk. Closing sooner would only omit more, and such a block is now final at about 930 ms, before the next height starts.
