# Swamped proposers, and messages that carry no transfer

## Problem

With a region cut off, 4 of 30 proposers on the reference network recorded 574 to 750 validators as absent. Three of them
proposed after a skipped round, and took up all certificates within 20 ms, near the deadline. An idle validator used
72 ms of CPU a second, and sent 66 messages.

## Causes

| Cause | Change |
|---|---|
| The event loop shares a thread with the transport, and yielded after every send. While another task has work, tokio resumes a yielded one every 61 polls, in which the transport reads up to 1,952 packets. Each pong or other reply cost such a turn | It resumes within 3 polls, and yields 0.5 ms after a send unless it is idle sooner |
| A skipped round made each voter repeat its acknowledgement, and send the entry certificate to the proposer. Collectors answered each timeout vote after the quorum | One acknowledgement for each proposer, about 32 entry certificates, and no answers in the first 200 ms |
| Each acknowledgement, ping and redundant certificate polled every component | They do not |
| All voters pinged two proposers at the same moment. The queue counted as latency, and a slow proposer followed by another was not skipped | One proposer if it is fast and up to three otherwise, spread over 250 ms |
| A returning validator answered that it could propose while it was behind, or had only some connections | The reply has its head, and it declines for 4 s after catching up |
| A validator that was behind verified fetched blocks at the lowest priority, for 380 to 970 ms on busy machines, and meanwhile sent timeout votes to everyone | The urgent lane, and three attempts to the collectors only |

The first cause was read from tokio's scheduler and is pinned by a test of the runtime. It was not observed in a node, and the
first five changes were measured only together.

## On the reference network

One run each at 25,000/s, with other changes in between. Messages are per validator and second.

| | Before | First five changes, and fewer copies |
|---|---|---|
| Region cut: blocks with over 500 absent | 4 of 30 | 0 of 30 |
| Stragglers: the same | 1 of 31 | 1 of 45 |
| Region cut: requests for an overdue proposal | 0.14 | 0.09 |
| Healthy: acknowledgements, certificates, proposals | 2.0, 5.0, 2.0 | 1.0, 3.1, 1.0 |
| Healthy: pings, and as many replies | 13.0 | 6.3 |
| Healthy: all messages | 128 | 112 |
| Healthy: mean ms to the proposal's arrival, the prevotes and the commit | 66, 101, 108 | 69, 94, 103 |

The first two rows compare with the previous release, and the others with the commit before. Pings fell less than the
rotation did, from 8 to 1, probably because queueing counted as a changed clock. It no longer does.

Eight later runs without a region, with all six changes, had 2 of 216 blocks with about 500 absent and none with more. The
99th percentile of a proposal's time was 625 to 650 ms, against 1,150 ms in a run that included the start of the cut. Fetched
blocks took 8 to 29 ms to verify. The region that is cut off still sends each repeated timeout vote to everyone.

Under load, 3 of the 30 blocks of the cut had no acknowledgements at all. A height that closes early can end before the
pool's first aggregate, which waits 180 ms after the quorum, and that delays reads by a block. The pool now aggregates such a
quorum at once and marks all of it as late, which counts no misses. This is the probable cause, and was not measured again.

## Time to finality

From `basalt-sim --load healthy --hosts 100 --cores 3 --log-normal-stakes --rate 0 --seconds 8`, one run each. Times are means
in ms from the start of the height, and each row includes those above. The proposal left at 281 to 283 ms in all.

| Change | Verified | Prevotes | Final | Verdict |
|---|---|---|---|---|
| None | 409 | 443 | 553 | |
| The backup relay waits, and the proposer's spare prevote certificates wait | 405 | 440 | 549 | Kept, for the bytes: 153 MB/s became 125 |
| One collector instead of three covers the proposer's region | 405 | 440 | 548 | Kept |
| The smallest 1/16 of stake is on standby | 389 | 437 | 525 | Kept |
| The smallest 1/8 instead | 385 | 441 | 530 | No: the quorum always needs the fourth region |

With log-normal stakes, 1/16 of stake is about 30% of the validators. Standby thus also saves that share of the 27 ms of
verification, two disk syncs and eight votes: about 9 ms a second for the mean validator (calculated). It saves nothing for the
others, or with equal stakes. Safety is unchanged, because every precommit still follows a full verification, and a node never
needed its own to accept a commit. Validators that acknowledge and then withhold their votes can delay a step by 200 ms.

## Not adopted

| Option | Reason |
|---|---|
| The largest validators verify at the urgent priority | With 50 hosts of 2 cores, voting took 226 ms instead of 228 |
| Each validator skips a third of the chunk certificates | Every quorum would still contain an honest verifier of each. But validators could lock an invalid block, and just over a third of stake would suffice to finalize a forged certificate |
| Logging the first prevote at the start of the height | The record does not name the block, so that would save two syncs of 4 ms. But an old disk copy would look current to the rollback checks for most of a height |
| Partial aggregates of each region | It adds a wait and two verifications, to save about 10 ms of queueing (calculated) |
| Cheaper pairings | `certificates.md` and `pairings-with-ifma.md` have what blst allows |

## Standby beside slow machines

On the reference network, 7.1 of a machine's 8 validators verified each block, because some machines are always late and standby needed 31/32 of stake on time. Validators now rank by the head's
acknowledgements and then by stake, and the first five sixths of stake vote. So the late ones abstain first, and standby ends only when a sixth is missing.

From `basalt-sim --load healthy --hosts 50 --cores 2 --log-normal-stakes --rate 0 --seconds 12` with 30 ms for a verification, one run each:

| Stake on standby | Validators that verify (calculated) | Proposal to finality, mean ms | Messages a second |
|---|---|---|---|
| None | 100% | 284 | 50,110 |
| 1/16 | 70% | 258 | 46,893 |
| 1/8 | 56% | 250 | 44,835 |
| **1/6** | 49% | 253 | 43,940 |
| 1/4 | 37% | 254 | 42,525 |

A sixth leaves a fifth of the voting stake as slack. The cost: if more than that fails at once, such as a region, that one block can take 200 ms longer. A validator that has found itself slow keeps verifying, since without
that sample it declared itself recovered every few blocks.

On the reference network, 5.9 of 8 validators still verified. Proposers by then marked up to a fifth of stake as late, which probably used up the sixth whatever those validators' sizes. A late validator now ranks with half of its stake, and the
timely voters must exceed a quorum by 4% of stake. By calculation about 40% of the validators then abstain with a fifth of stake late. The simulator's cloud hosts mark too few to show a difference: 264 and 265 ms from the proposal to finality.

## From the proposal to finality

On the reference network at 50,000/s this takes 308 ms at the median: the proposal arrives after 73 ms, the prevotes after 182, and the block is verified after 150. The floor of 150 ms assumes a quorum of the three nearest regions, which needs 89% of their
stake. With slow machines and standby, every quorum includes the farthest region, and the floor is about 215 ms (calculated). Blocks without load took 260 to 280 ms. The rest is several steps of 10 to 30 ms: relaying a proposal of 36 kB, the
collectors' queues, and the certificates' copies. None of these changes helped in `basalt-sim --load healthy --cloud --hosts 42 --rate 40000`, one run each, in median ms after the proposal:

| Change | Verified | Prevotes | Final |
|---|---|---|---|
| None | 157 | 196 | 311 |
| Validators on standby prevote | 164 | 181 | 312 |
| Standby for 1/16 of stake | 185 | 197 | 320 |
| Verification at the expedited priority | 128 | 199 | 324 |
| The farthest region is on standby first | 186 | 202 | 327 |
| That, and validators on standby prevote | 180 | 187 | 330 |

A precommit waits for both the prevotes and the verification, so only a change that advances both can gain.
