# A node that is far behind keeps blocks that retired keys have forged (open)

- **Found by:** a model that reviewed the epochs ([epochs-review.md](epochs-review.md); Core 12).
- **How it shows:** A peer with over two-thirds of an ended epoch's keys serves a block of that epoch that is off the
  chain, and the node stores it. In the simulator, an observer then caught up by a checkpoint and backfilled every other
  block, so it kept the forged one without a gap in its history. By reading, an archive stops advancing instead, because
  it takes no checkpoint while its peers have the blocks.
- **Cause:** A forward replay checks only each block's commit. Nothing links the block to the latest epoch, then or later.
- **Not fixed:** The node would have to verify descendants before it stores a block, as clients do.
- **Workaround:** Delete the node's `data/`.
- **Test:** `node_that_is_far_behind_keeps_no_block_that_retired_keys_have_forged`, expected to fail.
