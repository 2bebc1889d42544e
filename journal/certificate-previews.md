# Chunk certificates ahead of their proposal

## Problem

A precommit waits for the prevotes and for the verification of the block. Without a region no validator is on standby, so a machine verifies each block eight times, for 216 ms of CPU time, and the quorum needs 89% of the surviving stake.

On the reference network (commit d0606d97, 25,000/s without a region, 38 blocks with at least 55 chunks), a quorum had the prevotes 248 ms after the proposal, but had verified the block only after 290 ms.
Those blocks were final after 405 ms at the median, and blocks with 12 to 20 chunks after 310. The wide-area delays allow 230 ms.

Meanwhile the proposer had held half of the certificates for 150 to 300 ms, while it waited for the last ones. [An earlier look](block-verifiers.md#options) rejected sending them ahead, from the median machine of a healthy network.

## Rule

Under `Feature::Previews`, which only keeps the message from release 0.5.0:

1. A proposer sends the certificates that it has verified and not sent, once they number at least 8 and at least as many as are missing. With 64 shards that is 32, 16 and 8. It leaves out those that a better chunk may replace.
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

The first version was a wrong guess: it moved the CPU time to the moment when the proposer's and the relays' machines send the proposal. The simulator's collectors are slower than its verification, so it cannot show the real network's gain.

| Not built | Reason |
|---|---|
| A proposal that refers to previewed chunks instead of repeating them | Empty blocks arrived only 10 to 15 ms sooner than full ones, and a voter without a preview would need a round trip |
| Exact verification of each certificate, so that any subset counts | It costs [a quarter more](certificates.md) |
| Prevotes before the vote record is synced | A restarted validator could sign twice |

## Cost

Up to three more messages and 11 kB for each validator and height. Each batch costs about 1 ms more than its share of one sum, so a block takes about 4 ms more of 27 (calculated). A proposal that arrives during a batch wastes that one.
