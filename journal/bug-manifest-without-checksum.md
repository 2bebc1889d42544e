# One bit of the manifest removed a shard from a backup

Found by a model that tested the backups (operator-17).

**Symptom.** With `"shards": [0, 0]`, `export` and `verify` succeeded without shard 1.

**Cause.** The manifest had no checksum, and its list was normalized.

**Fix.** The manifest has a CRC-32. A corrupt one counts as lost, and is rebuilt from the store. A list of an earlier
version must ascend.

**Tests.** `no_flipped_bit_of_the_manifest_changes_the_shards_or_heights`,
`opens_the_manifests_of_earlier_releases_and_refuses_a_later_one`.

**Cost.** Backup version 3, which earlier releases refuse.
