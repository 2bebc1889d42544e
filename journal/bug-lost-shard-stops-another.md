# One lost shard stopped an intact one

**Found by** a model that tested epochs (epochs-1).

**Symptom.** Three replicas of a shard could not sync their other shard. The intact one stopped 62 blocks later.

**Cause.** A validator has one acknowledgement for all its shards, and sends none while it lacks any of them.

**Fix.** It [confirms each shard](bug-late-acknowledgements-stop-shard.md) that it has. Repair then replaces it only in the other.

**Test.** `shard_runs_while_its_replicas_cannot_sync_their_other_shard` in the simulator.

**Cost.** That of the confirmations.
