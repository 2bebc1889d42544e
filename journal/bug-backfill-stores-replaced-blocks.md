# The backfill stored the blocks of a replaced branch

- **Found by:** a model that tested the rules for replaced branches (fourth-branch-4). **Open for a node that does not know of the reset.**
- **Symptom:** A new observer filled its gap from a missed validator while the others were paused. It served those blocks as final, and could not read past balances there.
- **Cause:** A block of the current epoch needed only a valid commit.
- **Fix:** A block above a known reset and dated before it needs a hash link from its successor. The tester's script still fails (3 of 3), presumably because its new observer has no record of the reset yet.
- **Failed attempt:** Every block needed that link. The tester's script passed, but one block that no node has then kept all earlier ones from being copied, which strands their last copy.
- **Tests:** `backfill_stores_a_block_below_one_that_no_peer_has_unless_a_reset_may_have_replaced_it`. `backfill_stores_no_replaced_block_before_the_node_knows_of_the_reset` is expected to fail.
- **Cost:** Empty blocks from a chain time that was behind after a reset are not backfilled below a block that no node has.
