# Validators below a node's first block confirmed its replaced head

- **Found by:** a model that tested the recovery of a network (third-branch-1).
- **Symptom:** An observer with a retention, or one restored from a short backup, became ready above the restored chain and reported replaced payments as `credited`.
- **Cause:** A validator counted as consistent if the node lacked the block at that validator's head.
- **Fix:** Such a validator confirms nothing, and is asked for its head again every 5 block intervals. A third of such stake keeps the node unconfirmed until the chain reaches the blocks that link to its head.
- **Failed attempt:** Any stored block counted. The backfill stored those of the new branch below the gap, and they confirmed the head.
- **Test:** `validators_below_the_first_stored_block_confirm_no_head`, seen failing.
- **Cost:** A starting observer also answers no read while a third of stake is catching up from below its retention window.
