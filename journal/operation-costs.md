# One cost for an operation

## Problem

The mempool's limits were written for plain transfers. It charged a transaction its own bytes, while the builder also paid for co-signers, named accounts and copies. It took the planner's budget for the
capacity, while relays forwarded an eighth of that or less. It counted transactions where memory was meant, and once subtracted credits from them. `bug-one-sender-starves-a-shard.md`,
`bug-copies-of-large-batches.md` and `bug-credits-subtracted-from-transactions.md` have the symptoms.

## Design

`cost.rs` in the runtime derives the cost from a transaction's accesses. The chunk builder, the segment builder and the mempool use its `count_access_bytes`. The mempool's totals and limits have a type for each unit.

| Question | Options | Choice |
|---|---|---|
| Who pays for an account that several transactions access? | Each in full: 16-leg payments to the same local recipients would count 20 times too much, and never raise the allowance. Nobody, as before: voids count 13 times too little | The backlog and a selection count each part once. Fairness charges each transaction in full. A single recipient counts only toward fairness, as before: counting it too made `chunk_budgets_do_not_overshoot_together` fail |
| What is a height of bytes? | The planner's budget admits minutes of large operations. The current allowance refuses a burst of transfers that two blocks of growth would carry | The allowance after three blocks of growth at the backlog's mean size, up to the budget. It grows by 1 KiB a transaction, so it is the budget for transfers, and stays put above 1 KiB |
| Other resources | A backlog in heights for each | The scarcest of witness, deliveries and memory sets one number of bytes per height, so the cutoffs for retries stay as they were |
| A sender's queue | A `BTreeMap` for each sender costs 370 bytes for one entry | One `BTreeMap` by sender and nonce |

The allowance formula is unchanged, because relays enforce it.

## Arithmetic

The audit also changed these. None was shown to abort a node.

- The pending debits of an account are summed in `u128`.
- Products of a budget and a count go through `scale_by`, which widens and saturates, and no divisor can be 0.
- A destination's demand saturates, so that `max_batch_credits` of 65,535 cannot overflow it.

`tests/pool/scenario.rs` decodes arbitrary bytes into submissions of every operation with extreme sizes and amounts, and into blocks with shrinking budgets, allowances and grants. A test runs 200 seeds, and the
fuzz target `mempool` mutates it. It has not run under libFuzzer.

## Cost for plain transfers

Eight validators on two cores that also ran compilers and the load generator, 2,500 transfers/s for 15 s, release builds without LTO, alternately. "Before" precedes the cost function, and "after" has all fixes
of the mempool, the verifier and the allocator. They were not measured apart, except for the arenas.

| Pair | CPU seconds before | After | p50 and p99 ms before | After |
|---|---|---|---|---|
| 1 | 18.0 | 19.8 | 834, 1,362 | 878, 1,374 |
| 2 | 19.4 | 19.2 | 891, 1,405 | 873, 1,445 |
| 3 | 19.0 | 19.1 | 842, 1,364 | 1,077, 3,234 |
| 4 | 16.3 | 15.3 | 974, 1,717 | 916, 1,470 |
| 5 | 15.1 | 16.9 | 1,002, 1,716 | 1,576, 4,989 |

The mean CPU time is 3% higher, within the spread. **Two runs after the change had a long tail, and none before it.** During the third, another network's load generator started on the same cores. The fifth had 1,003 refusals, whose cause
was not recorded. The suspects are other processes, and the verifier's new refusals on starved cores. This needs a repeat on idle cores.

The shared arenas are probably not the cause. In four further pairs without and with them, each side had one such run (p99 3,088 and 3,338 ms), and the event loop had 7 and 10 inputs above 32 ms.

Four more pairs ran at the same time on the same four cores, so that both sides saw the same interference. None had a refusal or a long tail. The p99 was 1,335 to 1,432 ms before and 1,322 to 1,536 ms after,
and the mean CPU time rose from 19.2 to 20.1 s, or 5%. A later change took a transfer's local recipient out of the backlog's totals again, and was not measured.

A comparison with the released binary was discarded. It needed 9.8 CPU seconds, probably because it is built with LTO, without which the curve arithmetic is not inlined.

## A replaced assertion

`budget_after_a_late_chunk_follows_the_bytes_of_its_operations` failed from the cost function on, at 218 operations of up to 124 bytes in a peak of 21,257. Its first assertion required that the random workload's
bytes per operation vary by under a quarter, so that its bound on the budget stays near the peak. That is a property of the trace, which the change perturbed. The test now caps the bound at the same
1.25 times the peak instead, so it accepts no budget above the old bound's maximum. Which part of the change moved the trace was not found.
