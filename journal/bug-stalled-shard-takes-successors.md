# An accepted replacement stopped a running shard

Found by a model that tested changes (epochs-3).

**Symptom.** A change replaced two replicas of shard 1. The stalled shard 0 took both successors, and shard 1 stopped
for good.

**Cause.** The check had its own model of the assignment, with one learner for each shard at a time. A stalled shard
gets three.

**Fix.** The check runs the assignment of the including block. Later learners depend on who is ready first, so it
assumes that all other shards are served before.

**Tests.** `refuses_a_replacement_whose_successors_a_stalled_shard_would_take`.

**Cost.** A change is refused if any order of readiness would stop a shard.
