# Chunk certificates ahead of their proposal

## Problem

A precommit waits for the prevotes and for the verification of the block. Without a region no validator is on standby, so a machine verifies each block eight times, for 216 ms of CPU time, and the quorum needs 89% of the surviving stake.

On the reference network (commit d0606d97, 25,000/s without a region, 38 blocks with at least 55 chunks), a quorum had the prevotes 248 ms after the proposal, but had verified the block only after 290 ms.
Those blocks were final after 405 ms at the median, and blocks with 12 to 20 chunks after 310. The wide-area delays allow 230 ms.

Meanwhile the proposer had held half of the certificates for 150 to 300 ms, while it waited for the last ones. [An earlier look](block-verifiers.md#options) rejected sending them ahead, from the median machine of a healthy network.

## Rule

Under `Feature::Previews`, which only keeps the message from release 0.5.0:

1. A proposer sends the certificates that it has verified and not sent, once they number at least 8 and at least as many as are missing. With 64 shards that is 32, 16 and 8. It leaves out those that a better chunk may replace.
   While all regions answer, it sends none.
2. A preview has only the digests, signers and signatures, about 190 bytes a chunk. It is signed, and takes the proposal's primary relays, without a backup or a repetition.
3. A voter verifies the sums of batches of up to 18, one at a time and at the lowest priority, until a proposal arrives.
4. The job of the block subtracts each valid batch of which the block has every claim, and verifies the rest.

## Safety

A block is valid if the sum of its chunk signatures is. Pairings are linear, so after subtracting a valid sum the rest is valid exactly if the whole is. A batch counts only if the block has the same digests, signers and signature bytes, each once.
Every voter thus still verifies every signature, and accepts the same blocks as an auditor. An invalid or missing preview only loses the gain.

A faulty proposer can make each voter verify at most twice the shard count in vain for a height, at the lowest priority. Nobody else can create or repeat a preview.

## Options

From `basalt-sim --load region-loss --cloud --hosts 100 --seconds 12 --seed 1`, one run each, in mean ms after the proposal until a quorum of stake has reached the step:

| Variant | Proposal received | Verified | Prevotes | Median finality |
|---|---|---|---|---|
| No previews | 101 | 209 | 287 | 455 |
| At the priority of witnesses, and the block's job waits for a running batch | 132 | 169 | 299 | 462 |
| **At the lowest priority, and it waits for none** | 113 | 142 | 275 | 435 |

The simulator now charges a block's verification by its number of unverified certificates, and the first row still had a constant time. The first version was a wrong guess: it moved the CPU time to the moment when the proposer's and the relays' machines send the proposal. The simulator's collectors are slower than its verification, so it cannot show the real network's gain.

| Not built | Reason |
|---|---|
| A proposal that refers to previewed chunks instead of repeating them | Empty blocks arrived only 10 to 15 ms sooner than full ones, and a voter without a preview would need a round trip |
| Exact verification of each certificate, so that any subset counts | It costs [a quarter more](certificates.md) |
| Prevotes before the vote record is synced | A restarted validator could sign twice |

## On the reference network

One set of machines, 25,000/s without a region, about 50 heights for each run. The *lead* is the time from a height's median certificate to its proposal. Figures are the median ms from the proposal to the median finality, over 5 to 18 heights each.
The later runs also have the [higher priority](central-duties.md) of collectors, which was not measured alone. The first two have [vote relays](vote-relays.md).

| Lead | d1a81146 | 6e67c5fe, three runs |
|---|---|---|
| Under 110 ms | 403 | 416, 428, 404 |
| 110 to 150 ms | 415 | 398, 396, 368 |
| 150 to 230 ms | 398 | 342, 346, 348 |
| Longer | 386 | 323, 312, 353 |
| All heights | 396 | 373, 383, 370 |

So the gain is 50 to 70 ms in the late blocks, which set the p99, and none in the early ones. I had expected 90 ms in most: once proposers kept up, the leads were half of those in the first trace.

In a healthy network the lead is mostly under 110 ms and half of the validators are on standby. There previews delayed the proposal by about 10 ms (278 against 286 to 292 ms to finality, over 6 or 7 heights each), and cost 4.4 messages for each validator.
A wait of 250 ms in such a network (05fc96fa) still sent previews in most heights. At 100,000/s they took 100 to 135 ms of a machine's second, and the votes took about 300 ms with and without them. So only an outage has previews.
The tests of previews therefore now run without a region, with the same assertions.

## Cost

None in a healthy network. Otherwise three to five more messages and 11 kB for each validator. Each batch costs about 1 ms more than its share of one sum, so a block takes about 4 ms more of 27 (calculated). A proposal that arrives during a batch wastes that one.
