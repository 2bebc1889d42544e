# A past stall made other shards' retained heights `not_retained`

**Found by.** A model that checked records of clients' requests under faults (promise-1).

**How it showed.** With a retention, proofs and past balances answered 410 for heights at which another shard was
stalled. A chunk's JSON did the same if a credit's debit block was pruned.

**Cause.** The stalled shard's summary was read from the block of its last chunk, which was pruned.

**Fix.** The summary comes from a checkpoint of this node or of a peer, verified by the block's `shards_root`. Pruning
keeps the checkpoint below the window and the blocks after it. A chunk's JSON omits a `debit_height` that no block
shows.

**Test.** `proves_a_height_at_which_another_shard_had_its_last_chunk_in_a_pruned_block`,
`describes_a_chunk_whose_credits_were_debited_in_a_pruned_block` in the gateway's `api` tests.

**Cost.** Up to one checkpoint interval of further blocks. `debit_height` of an applied batch is optional.
