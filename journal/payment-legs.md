# Payments with several legs

**Problem.** A remittance from three transfers took 3 s, and one crash of a trial back end left 40 of 130 orders half-applied.
[operations-review.md](operations-review.md) has the design and the numbered findings. This file has the decisions that differ from it or that it left open.

| Decision | Alternative, and why not |
|---|---|
| `valid_until_ms` is a field of the operation | In an extended transaction form, a repeat would compare terms without it, and every signing path would need a new argument. The cost: a repeat needs the same deadline, so the wallet's default is a constant |
| `Operation::Payment` is boxed | Inline, its fields would enlarge every transfer in pools and chunks |
| A flag in `delay_blocks` announces the header's `min_deadline_ms` | A plain field costs a byte in each header and changes every parser |
| The index stores one destination, or "several" | A list breaks the 23-byte record. An exchange has at most one other shard, unless its fee account is on a third. Only a status by transaction id for several shards loads the chunk |
| One event for each posting; a sender without a debit gets one more | Requiring the sender to be debited would exclude a service that names the order but moves only others' money |
| An amount of 0 is invalid | The SDK omits a fee of 0. Credits must be positive for `details_hash` to prove completeness |

## Grants (finding 6)

| Option | Assessment |
|---|---|
| Divide a congested window wholly in units of 16 | With a window of 64 and 63 sources, a plain transfer would wait up to 59 blocks instead of one. Not built |
| One preferred source for each height | A source's position differs by one between the destinations below and above it, so a payment to both would never fit. Not built |
| **Two consecutive sources get a unit first** | Chosen. It acts only when some share is below 16, and takes at most 32 credits from the others |
| Units of 16 in any window | Built first. In a genesis with a window of 8, the first source took everything, and the second had no unit. A unit is now at most a quarter of the window, and so are a payment's credits for one shard |

That alone was not enough. The mempool gives half of a congested grant to its age order, and a payment with many legs is in a later cost class. In a test with
grants of 4, a payment that needs both whole did not execute in the 7 blocks after its arrival. With the oldest such payment placed first, it executes in the third,
as in a FIFO queue. The first two versions of that test passed without the fix, because an unlimited byte budget made paths free and left the payment in class 0.

### Attack on the built rule

A model that wrote none of it attacked the rule on paper, and found no unsafe case.

- **P4, inbox and witness bounds:** The units come out of `min(free, W)` and never exceed a target, so the grants still sum to at most the free space, with one batch per source. Versions 1 to 4 take the old branch.
- **A producer that declares a small window** cannot go below `min(min_applied_credits, 64)`, so a unit always covers the largest valid payment.
- **Plain transfers** can wait too. With 64 shards that all flood a window of 64, 29 of the 63 sources get no grant in each block, and each for 29 blocks in a row. Version 4 gave each one credit. From a window of 93 on, each keeps one.
- **A payment's turn can be lost.** It comes once in `shard_count - 1` blocks. A source that holds older grants then, because its chunk is late, misses it, and so does one with a faulty producer. The payment may then expire, without any effect. This needs a window below 16 for each source, a quarter of the default with 64 shards.

## Faults found while building

- The simulator's Byzantine proposer combined a future timestamp with chunks that had deadlines, and its own block was invalid (seed 47).
- The check of a saved receipt for added fields did not descend into lists, so a leg could have had an unproved note.
- Python refused to parse a declined amount of 2^63 or more. A customer could have used an order's id that way, and kept the provider from reading the order's status.

## A turn every 8 blocks

**Problem.** With 64 shards a source had its unit once in 63 blocks, and the SDK's transactions expire after 32 to 48.

**Rule.** The preferred sources advance by a *stride* of `ceil((shard_count - 1) / 8)` positions for each block, and there are `stride + 1` of them, so that both positions of each source are preferred together within 8 blocks.
The lowest window that a chunk can declare becomes `32 * (stride + 1)`: 64 as before for up to 9 shards, and 288 for 64. The units thus take at most half of a window, and every other source keeps at least one credit.
If `min_applied_credits` is below that window, the stride shrinks to fit it, down to 1. The stride depends only on the genesis, so all destinations prefer a source together.

| Alternative | Why not |
|---|---|
| A longer expiry in the SDK | The payment still waits a minute, and its quote expires |
| A window of at least 16 for each source | No rotation, but 1,008 mandatory credits a block at 64 shards, for a shard that has declared its links too slow |
| A stride from each destination's window | A payment to two congested destinations might never have both units at once |

## An example back end

[The example](../clients/python/examples/wallet_back_end.py) stores one payment id for each step, and derives all terms from the order and that id. A restarted order runs from its
beginning. It needed three additions to the SDK, and two rules of its own.

| Awkward or wrong | Change |
|---|---|
| An exchange with both keys at hand took three calls, and its own loop for expired attempts and ids | `execute_order` takes `cosigners` |
| The documented deadline used `verified_timestamp_ms`, which is as old as the last read | `get_chain_time_ms` |
| An early completion of a recovery is declined and uses its id, and the due time has two parts | `wait_for_due_recovery` |
| A frozen sender's refusal has no receipt, and an unfreeze can still let an earlier attempt execute | The example fails such an order only after its deadline |
| A check before signing, such as for a closed recipient, can fail an order that has already paid | The example checks only before it stores the id |

Its test kills it at least 12 times and all replicas of a shard twice, in about 27 s. On five seeds, the kills left 5 to 69 sightings of an executed order without its record.
It fails if the example draws a new id after a restart, and if it leaves a thief's hold open. The first version killed the example while the chain was still halted, so most
orders executed only afterward. It also restarted a replica before the last thread of the killed one had released its lock.
