# Review of late inclusion as built

A model that had written none of the code read the rules of late chunks, held grants and divisible batches against promises P1 to P6. It
assumed coalitions of producers, proposers and replicas, and committees that are not captured.

## Findings

Both are in `CreditLimits::new`, which assumed that there are only two versions. Both are fixed, and
`an_upgrade_raises_only_the_default_credit_limits` tests them.

| Finding | Consequence |
|---|---|
| The raised defaults of a version-1 genesis carried version 2 with them | Such a chain kept version 2's mandatory credits at version-3 heights. A shard on slow links could still stall for good, and the rule differed from the documented one |
| A version-2 genesis that states 4,096 and 2,048 was raised at the switch | Its inboxes tripled, against its operator's parameters |

## What holds, and why

| Hazard | Argument |
|---|---|
| A segment applies twice, or is skipped | The batch's hash commits to its credit count, and the inbox has the unapplied count. Only the part that starts at their difference has a proof |
| A partial batch meets same-block credits | A source with an unfinished batch cannot be credited, and both forms have the same `partial_batch` |
| A late credited form clears a later batch | `covers_batch` compares execution heights. A source's batch that became final at or after `p` with a lower execution height excludes a source chunk of `p`, so the form falls back |
| A credit after 11 blocks | Batches of age 3 or more at `i` were final by `p - 1`. A chunk that stops at the cap has applied over `M - B/2` credits, so the rest fits the cap of the next |
| A grant is used twice | The inbox and all grants sum to at most `2M` after each block: an inclusion turns a grant into credits, and held grants are deducted first |
| An early `expired`, `nonce_used` or "never used" | A chunk that is includable after block `h` has `p + 2 > h`, and block `h` is within one inclusion delay of its parent |
| A false `pending` proof | A record above the stated height is not final by then. For one at or below it, the gateway answers at a later block |
| A certified chunk spoils a block | Validity depends only on the parent and the chunk. Other chunks decide only its form |
| A panic from a header | Shard, list lengths and `partial_batch` are checked before any indexing or subtraction, and signatures only after the block applies |
| Pruned data | Endorsers keep a chunk while any of its three inclusion heights is open, unsafe or pending |
| Older histories | Their mandatory batches, deadlines and encodings are unchanged. Replay accepts batches in the order of each source instead of all ids, and the audit still checks the inbox order |

Left as they are:

- The bound on a mandatory witness counts no segment proofs ([fixed later](bug-mandatory-witness-segment-proofs.md)), of at most 518 bytes for each source. Changing it would change the limits of
  upgraded version-1 chains. Divisible batches make fewer than `M + 64` credits mandatory, where the bound assumes `M + B/2`.
- Sources that hold grants in different phases can leave another source a small grant for its next chunk. That costs time only, and was not measured.

## Model check

`tests/model/late_inclusion` runs the production block rules and runtime. It offers each block the chunks of the last four heights, so
that the rules, not the model, refuse a stale one. States are merged by what the rules read, which is argued and not proved exact.

| Scope | Blocks | States | Transitions |
|---|---|---|---|
| Expiry, nonce gap and id window, with halts and a switch | 8 | 14,050 | 57,514 |
| Credit delay, with a switch from version 1, and from 2 | Any | 5,285 each | 45,217 each |
| Whole batches from before a switch among divisible ones | Any | 3,249 | 10,279 |
| Held grants of two sources | 5 | 7,863 | 39,822 |
| Partial batches, conflicting offers and fallbacks, two sources | 3 | 5,432 | 45,731 |
| Every choice but the switch, one source | 4 | 10,315 | 88,681 |

A late fallback with a partial batch needs two sources, so the first version of that scope, with one, never reached it. Each scope now
requires the events that it is meant to cover. The last scope did not finish eight blocks within 20 minutes.

The model check reports all four planted bugs. Of 100 simulator seeds, 8 report `early-expiry` and 2 `early-absence`, but none
`repeated-grant` or `late-credit`.

## Simulator

The seeds had no fault that delays chunks but not blocks, no withheld certificate that is released, and no older genesis. With those, 300
seeds had 1,804 late chunks:

| Late chunks | Count |
|---|---|
| By two blocks | 278 |
| With a conflicting endorsed chunk; with a newer one | 1,226; 1,041 |
| Withheld by a faulty producer | 29 |
| With same-block credits; with a fallback | 133; 48 |
| With a transaction that expires at `p + 2` | 277 |
| With an exhausted grant; with mandatory credits | 265; 173 |
| Within three blocks of a restart | 119 |
| On a chain that switched versions | 552 |

The checker compared 24,333 `expired`, 20,135 "never used" and 2,822 `nonce_used` answers with the later blocks. It derives them from
replicas' states, because the simulator runs no gateway. A node builds only blocks of the latest version, so a simulated switch is always at
height 1, and the seeds' batches are too small to divide. The model check covers both.

## Changed tests

| Change | Verdict |
|---|---|
| After a stall, the history checker requires progress every 10 blocks instead of completion | Kept. P4 sets no deadline after a stall, and version 3 drains at the rate of the links on purpose |
| 480 unused witness bytes for an empty chunk, instead of 400 | The old limit was wrong. Over all budgets the maxima are 458 and, with a transaction, 171. The limits are now 460 and 180 |
| Two inbox tests have a case for each version | Kept. The version-2 values are unchanged |
| The largest mandatory witness is tested only in version 2 | Kept. Another test now requires version 3's lower bound of `M + 64` credits |
| The credit window test includes the source's chunk | Kept. An omitted source holds its grant, and the expected values are unchanged |
| The id window test moved by 5 s | Right for version 3, but version 2 lost its boundary. Both are now tested, as are the older expiries and gaps |
| The MTU search finds 1,353 instead of 1,416 bytes, and repeats after 300 s | Kept: packets are 4% smaller only where a path's MTU is below its route's. The test had followed the constant, and now states the time |
| Keepalives are counted over 100 s instead of 60 s | Kept. It is still exactly four intervals |
| The test of one packet per dial was removed | Restored. Its replacement is skipped without network namespaces |
| The tests of the secondary's dial interval and the reduced backlog were replaced | Kept. Both mechanisms are gone, and their successors have tests |
| `unsafe` registration of the UDP socket | Sound. The `AsyncFd` owns the socket and nothing borrows it mutably. The safe constructors are deprecated |
