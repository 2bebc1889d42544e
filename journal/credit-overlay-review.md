# Paper attack on the credit overlay

A model that did not write the design attacked it before it was built. It found no way to mint or repeat a credit under
the rules as written, and these ways to get one wrong while implementing them.

| Attack | Effect | Rule that prevents it |
|---|---|---|
| A source chunk executes at `p` and is included at `p + 2`. A chunk of the destination is included at `p + 1` | A comparison with the batch id's height reports `credited` before the credit counts, and a later transfer is declined | `counts_batch` takes the inclusion height of the debit. `covers_credit` still means applied |
| A producer writes another `credit_height` into its body | A statement moves or repeats a credit | The committee derives it from the inbox at the parent of the execution height |
| A chunk applies a part of a counted batch and declines a transfer | A decline after `credited` | A partly applied batch counts as unapplied, for declines and for the watermark |
| A proof omits the last batch, or shows another segment of one | A balance is understated | `inbox_root` hashes the whole list with its length, and each entry has its number of unapplied credits |
| A read between the activation and a shard's first chunk of version 5 | Credits count twice, or too early | Nothing counts before that chunk. A credit that an older chunk applied keeps that height |
| A node pairs a leaf with the inbox of another height, because the state root is equal | A credit counts twice or not at all | The leaf and the inbox come from one block |
| A producer withholds a batch | All balance reads and declines of the shard wait | Every replica and observer fetches every batch of its inbox, also after a restart or a sync |
| The inbox of a hot shard never drains | Declines become expiries | A producer applies all counted batches while a decline waits. The mempool does not judge by the leaf's balance |
| The trial balance adds counted credits to both the accounts and the amount in flight | The supply seems to grow | The supply is all leaves plus all inboxes, and only uncounted credits are in flight |

Late chunks are safe. A client learns `credited` from a block with a chunk of the destination, and every later chunk of that shard has
this one as its predecessor, so its parent counts the batch.

The review also removed storage from the design. The history leaf became a function of its block alone, and each body got the trie's
frontier. Past heights are proved by records, so replicas and backups store no inboxes and no paths of batches.
