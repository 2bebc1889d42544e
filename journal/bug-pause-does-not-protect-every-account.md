# The pause after a restart protects neither a late shard nor a treasury

**Found by** a model that kept submitting an old key's transfer across a restart. **Not fixed:** the options below were not built.

| Symptom | Cause | What a fix needs | Expected failure |
|---|---|---|---|
| A frozen account paid in the first chunk of a shard whose replicas started 62 blocks late, or after the pause had passed while the validators doubted the chain time | The pause counts the chain's heights | A count of each shard's chunks since the restart in the chain's state, or in each producer. The height of its last chunk protects only one chunk, which the freeze may miss | `the_pause_after_a_restart_covers_the_first_chunk_of_a_late_shard` |
| A treasury's replaced key spent the supply | The pause admits only freezes, which exclude treasuries, controllers and chains without controllers | A restart that carries the undone key changes. Admitting rotations would let the thief rotate first | `the_pause_after_a_restart_can_disable_the_replaced_key_of_a_treasury` |
