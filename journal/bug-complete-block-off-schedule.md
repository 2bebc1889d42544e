# A complete block after many omissions was off its schedule

**Found by** the simulator's block rate check on seeds 4154, 6175 and 6179, whose [first fix](simulation.md#four-of-10000-seeds-missed-the-block-rate) left this case (Core 26).

**Symptom.** A block with a chunk of every shard could be final over half an interval after its usual time.

**Cause.** After a block in which most shards had no timely chunk, or with a chunk that was two blocks late, the proposer waited the full 600 ms for
preferred chunks that did not exist.

**Fix.** Once every shard has a chunk, that wait always ends 100 ms before the timeout.

**Test.** `complete_block_after_omissions_of_all_shards_closes_before_the_deadline` in the simulator.

**Cost.** Under load too, a late chunk that is certified in those 100 ms loses to its certified successor, if every other shard has a chunk by then.
