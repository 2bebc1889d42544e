# With a third of stake stopped, a running shard loses most of its chunks

**Found by** a model that tested the core (core-3). **Open;** no fix has been tried.

**Symptom.** With 33% of stake stopped, none of it in one shard's replicas, 171 of 240 blocks lacked that shard's chunk.

**Cause.** A committee excludes replicas that hold up to an eighth of stake. The running share of the rest falls below two-thirds once 29.2% of all stake is stopped.

**Test.** `shard_keeps_its_chunks_while_a_third_of_stake_outside_it_is_stopped` in the simulator, expected to fail.
