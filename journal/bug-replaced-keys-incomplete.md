# The restriction of replaced keys missed replicas, and favored a thief

**Found by** a model that tested the rule of `restart-pause.md` on real processes. Each case has a control without its trigger.

| Symptom | Cause | Fix |
|---|---|---|
| A restart undid a thief's rotation of a treasury. The owner's rotation was refused, and the thief's succeeded | The last undone key counted as the rightful one | `approve --new-key` outranks the blocks. `approve` and `join` print each permitted key |
| The old key paid through a replica whose `data/` was deleted, also before a second restart, and through one that got the shard by a repair | The list was in `data/`, and had only the node's own shards | Approvers add the old keys to the restart's file. Every home keeps all of them in `genesis.replaced-keys.json`, which `accept` adds to the bundle and `validator join` copies |
| It paid although a validator outside the quorum had the rotation and approved later | A repeated `join` ignored the file, and `approve` in a joined home added nothing | Both now merge, and `join` warns if its home knows more than the file |
| An undone settlement expired in the pause if its settler's rotation was undone too | The old key could not settle, and the rotation waited for the end of the pause | It may settle an open hold that the pause admits at the head's time |
| A controller that an undone change had replaced lifted a freeze | Nothing recorded that change | Approvers compare their trust file with the kept epochs. Until the next term, those controllers only freeze |
| `reopen` waited two minutes and asked for a repeat, which could not help, if a registrar's rotation was undone | It signed with the restricted key | It fails at once and names the account, and the runbook repeats that rotation first |

**Options for the thief's rotation.** Both parties have the old key, so no rule can tell them apart. Deleting the list only restores the race. The same option also covers a rotation that no disk shows.

**Options for the old keys of other shards.** Each `join` could replay all shards of the backup, at 580 MB each with 200 million accounts. A node without them could refuse until the account has the new key,
but would then block it for good after a recovery or a further rotation. An approver has the state already, and `join` checks the entries of its own shards against the backup.

**Cost.** `approve` loads each of its shards that has an undone key change. A node refuses to start with a malformed list. The holder of a settler's old key can settle expiring holds in the pause, as before the rule.

**Open,** each with a test that is expected to fail.

- A faulty replica ignores the list. Endorsers could apply it, but it is unsigned and differs between homes, so they would reject honest chunks. Signing it means knowing it at the proposal (`restart-pause.md`).
- Version 5 has no key generations, so an account that returns to its old keys looks like one that never left them. It can rotate to the listed key again, or the operators delete the entry.
  A node could drop the entry once it sees other keys, but not if it skips those blocks.

**Tests.** `restart_signers.rs`, `replaced_key_settles_only_an_open_hold_that_expires_in_the_pause`, and those of `replaced_keys_file.rs`.
