# `restore` omitted the transfers behind recent credits

Found by a model that tested the backups (tools-7).

**Symptom.** A statement stayed unavailable although the backup had the sender's chunk.

**Cause.** After the newest base, `restore` read only the node's own shards.

**Fix.** A second pass reads all shards through the last height. A corrupt chunk of another shard is a warning.

**Tests.** `restores_every_state_and_credit_of_the_retention_window_with_few_snapshots`.

**Cost.** The heights after the newest base are read twice.
