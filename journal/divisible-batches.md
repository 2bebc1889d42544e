# Divisible batches

A batch applied whole, and the oldest was mandatory at any size. On links of 20 Mbit/s, one payout left 3,888 credits undelivered: the
source's chunk had 206 kB, but the witness of its batch needed a leaf and a path for each credit, and never arrived in time.
No validator was faulty, and the shard stalled for good.

## How to divide

Only the last option was built. The others were rejected by the reasoning given.

| Option | Assessment |
|---|---|
| A small `max_batch_credits` | It caps the rate between two shards on fast links too |
| Grants that follow the destination's links | The credit window does that, but only after a batch has been too large |
| Each segment is a batch with its own id | Every header would list up to 192 counts for each destination, and a transfer's segment would not follow from its proof |
| The witness has all credits and applies some | No new hash, but the smallest witness has 100 to 170 kB for 12,288 credits |
| The batch's leaf commits to a trie of segments | Chosen. Batches of up to 64 credits, which are nearly all, keep their bytes and their hash |

The ledger already counted a batch's unapplied credits, and the leaf commits to the total. So the offset needs no state: a part at any other
offset has no proof. The header names one partial batch with the key of its last credit. Credits are sorted, so a header alone still proves
a credit, at the exact height at which the balance changed. Reporting a transfer only once its whole batch had applied would have been simpler,
but its status would have disagreed with the recipient's statement.

A segment of 64 credits is about 30 kB of witness in a shard of 625,000 accounts (computed), and equals the smallest credit window.

The credit details of each part hold all transfers of the batch, because only those yield its `details_hash`. A batch in 100 parts is thus stored 100 times.
A hash for each segment's transfers would avoid that, but changes every reader of details, for a case in which the disk is idle.

## What is mandatory

Division alone does not help: `M` credits were mandatory at age 3, so a slow shard would have had one chunk after each stall. Two changes
keep the bound of 10 blocks:

- Only what the bound needs is mandatory: everything at age 7, and all but `M` at age 3. With late inclusion, a producer must meet the rule two
  blocks ahead, so the old rule would have made nearly the whole inbox mandatory.
- A batch that waited through a stall has no deadline, as the promise says. Restarting its 10 blocks instead, which the history checker used to
  require, would force a stall every 10 blocks, each with four oversized witnesses on the slow links. The checker now requires progress.

In the simulator, with witnesses throttled to 120 kB/s, 4,000 credits stall their shard once and then drain at 128 to 256 a block.

The first version sized a segment proof with `ProofSizeCounter`, which is only an upper bound. The test that alters every byte of a witness found the panic.
