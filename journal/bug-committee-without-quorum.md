# With a third of stake stopped, a running shard lost most of its chunks

**Found by** a model that tested the core (core-3).

**Symptom.** With 33% of stake stopped, none of it in one shard's replicas, 171 of 240 blocks lacked that shard's chunk.

**Cause.** A committee excludes replicas that hold up to an eighth of stake. The running share of the rest falls below two-thirds once 29.2% of all
stake is stopped. Drawing the replicas too would not suffice: with just over two-thirds running, any sample often lacks its quorum.

**Fix.** From version 4 on, the full committee of all validators may certify a chunk. It cannot be captured, so the capture bound and the other quorums are
unchanged. A producer chooses it only if the members that it counts on have no quorum in the drawn committee. Its certificates do not enter the
endorsement history, or faulty producers could make honest ones send every witness to everyone.

**Tests.** `shard_keeps_its_chunks_while_a_third_of_stake_outside_it_is_stopped` in the simulator, and `full_committee.rs` of the chain's tests.

**Cost.** A new validity rule, so a chain of version 3 keeps the bug until it activates version 4. Such a witness goes to every running validator. The
relay allowance counts all copies, so on a large network its chunk is smaller, and a faulty producer gains no bytes by choosing it.
