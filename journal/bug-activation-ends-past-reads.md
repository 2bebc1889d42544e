# The activation of version 6 made past reads `not_retained`

Found by a model that attacked [key generations](key-generations.md).

- **Symptom.** In a shard of 270,000 accounts with restored history, an account between two key changes could be read before the activation, and was a final `not_retained` after it.
- **Cause.** A record has no version, so on an upgraded chain the derivation gave up at each key change, and left it to the replay. A large shard has no replay at heights that it has restored or backfilled.
- **Fix.** On an upgraded chain, a record with a key change takes its version from its chunk's header in the block. The epochs would need no read, but `min_version` is only a lower bound of a block's version.
- **Test.** `key_changes_on_both_sides_of_the_activation_of_version_6_need_no_replay`.
- **Cost.** One block read for each such record, in place of a replay.
