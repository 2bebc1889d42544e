# A shard's backup with a retention lost the credits in flight at its earlier heights

- **Found by:** a model that tested the operator's tools (fourth-operator-3).
- **How it showed:** Separate backups of two shards passed `verify`. `restore --height` at the lower last height lacked a chunk with credits to a stalled shard, which never ran again.
- **Cause:** Pruning kept the chunks that were pending at the newest base, but [`--height`](bug-shard-backups-of-different-heights.md) restores from the first one. A base's record has
  only the batches between exported shards.
- **Fix:** Pruning keeps what is pending at the first base, which includes every older chunk that a later height needs. `verify` reads those chunks, and the repair fetches them.
- **Limit:** `verify` and the repair require them only for a base of protocol version 4. Earlier releases never stored them, and their backups still restore their last height.
- **Test:** `keeps_verifies_and_repairs_the_pending_chunks_of_the_first_base`, seen failing.
- **Cost:** The exporter reads the first base whenever it prunes.
