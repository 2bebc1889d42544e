# Code relied on endorsed chunks that a restart had discarded

**Found by** a model that tested restarts under load, with one shard's replicas absent.

| Symptom | Cause | Fix |
|---|---|---|
| Every other shard stalled three blocks after the restart | Their inboxes needed batches of the absent shard. Endorsers normally serve those, but `join` had replaced `data/` | `join` stores every chunk with credits in flight as an endorsed one, authenticated by its block. Pruning deletes it like any other |
| `restore` accepted an outdated backup, and the shard stayed stalled | No certified snapshot meant that endorsers keep everything | They keep nothing through the restart's height. A recent block no longer skips the check either |
| With a token that may not read `/v1/status`, `restore` called a usable backup outdated | The error became an empty list | It reports the failed request |

Files with only the node's own batches were the alternative. They need a new format, and a replica asks its peers and the
endorsers, never itself. With the chunks on every node, whichever it asks has them.

**Test.** `a_shard_without_replicas_stalls_no_other_shard_after_a_restart`.

**Cost.** `join` reads and stores the pending chunks of all shards.
