# Honest replies were logged as invalid

**Found by.** A model that read the logs of fault runs (Core 29).

**How it showed.** Up to five replies failed verification in runs with only honest nodes.

**Cause.** Any failure to download a chunk, its credit details or its block counted as an invalid listing. [A pruned
block](bug-routed-statement-with-pruned-block.md) and [large credit details](bug-credit-details-exceed-a-message.md)
cause that without a fault. The original runs were not traced.

**Fix.** Only a mismatch is invalid. A failed download records its own error.

**Test.** `lists_routed_entries_up_to_a_pruned_block_and_then_names_the_gap` in the gateway's `api` tests.

**Checked again.** After this fix and [that of an epoch's end](bug-epoch-ends-during-block-search.md), six validators, four with a retention,
answered 1,313 reads of old blocks, accounts, statements and payments during 12 changes, and logged no invalid reply.

**Cost.** None.
