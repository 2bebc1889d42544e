# Vote relays

**Built in commit 51754598, measured on the reference network, and removed.** They gained 90 ms in the simulator, and nothing on real machines.

## Problem

Without a region, the wide-area delays allow finality 230 ms after the proposal. The simulator took 483 ms (`basalt-sim --load region-loss --cloud --hosts 100`), like the 450 to 600 ms of earlier real runs.
Its trace blamed the collectors. Each receives 600 votes and sends 200 certificates in series, on a machine that is verifying the block eight times. A collector had a quorum up to 100 ms after the votes could have arrived,
and its region had the certificate another 30 to 70 ms later.

On 48 hosts, a fifth of the cost for votes and certificates gave 301 instead of 355 ms. A quarter of the cost for the block's verification gave 333 ms.

## Design

Each region had `sqrt(validators / 8)` relays, drawn uniformly, instead of its second collector. A voter sent each vote to two relays of each region, and each pair got an equal part of the voters. A relay with two thirds of its voters' stake
sent their shares to the region's other relays, which answered with theirs. Each aggregated a quorum, and sent the certificate to its own voters.

One collector in each region worked as before, so liveness did not depend on relays, and no evidence of rollbacks was lost. Nobody could be banned for a forwarded share, so a relay gave up after 24 signature checks.
A model that read the code found that one or two faulty voters of any stake could thus disable every relay without a ban. With the second collector gone, the network would then have been slower than before.

## Results

Mean ms from the proposal to the median finality in the simulator, without a region, one run each:

| Variant | 48 hosts | 100 hosts |
|---|---|---|
| Two collectors in each region | 355 | 483 |
| One relay for each voter and region, drawn by stake; drawn uniformly | 353; 342 | |
| Two relays, drawn by stake; drawn uniformly | 354; 345 | 389, drawn uniformly |
| With the [priority](central-duties.md) and [previews](certificate-previews.md), seeds 1 to 3: collectors | | 435, 496, 493 |
| The same with relays | | 396, 392, 409 |

One relay for each voter turned the faster of two collectors into the slowest of several relays. That is why each voter had two.

On the reference network at 25,000/s without a region, commit 6e67c5fe, medians over about 50 heights of one set of machines, in ms after the proposal:

| | A quorum has the prevotes | Half of the validators have the commit | 90% have it |
|---|---|---|---|
| Relays, two runs | 246, 250 | 373, 383 | 392, 400 |
| Two collectors | 248 | 370 | 387 |

The run without relays also had fewer spare seats while unloaded. In a healthy network, relays cost 10 more messages for each validator and second, and gained nothing either.

## The wrong guess

The simulator charges 120 µs for every message and 28 µs in the tunnel, also in a burst. Real collectors probably read a burst for much less, and their prevotes had never been the last input of a precommit: the block's verification was.
I started on the simulator's trace before the real one existed. It cannot rank changes to the votes until its bursts are calibrated.

| Not built | Reason |
|---|---|
| Aggregators for each group of voters, near those voters | They cannot know when a quorum is near, so they must send every few ms. A vote would also reach only two validators of one region, which weakens the detection of rollbacks |
| Partial aggregates instead of shares | One invalid share spoils a whole partial aggregate, unless each relay verifies before every batch |
