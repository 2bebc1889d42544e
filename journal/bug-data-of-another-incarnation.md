# Commands misjudged which branch their data belonged to

**Found by** models that tested two restarts in a row, damaged backups and read errors.

| Symptom | Cause | Fix |
|---|---|---|
| A second restart from the first one's backup replaced finalized blocks below its height, and revived undone ones, silently | `approve` skipped its comparison if the home's incarnation differed at that height. All commands printed only the restart's height | `approve`, `join` and `accept` refuse it without `--undo-above`, and print the last shared height, also to a client that has missed a restart |
| `accept` replaced a restart that had ended a fork, and the losing receipt verified again | Only `approve` compared the flag, and only with joined restarts | The same function checks it for all three. `approve` also remembers approvals that it has not joined |
| A backup without `store/restarts` hid all heights since the last restart, and `propose` undid them | A missing file meant the first incarnation | `identify_restarts` verifies the last block in each incarnation of the trust file |
| A read error of `data/restarts` prevented the start | Only corruption had that fallback | The same function. The file is not overwritten |
| A node in epoch 0 did not repair its trust file. One without `data/restarts` would have written a file without its restart | The repair required an epoch proof, and ignored the blocks | The last block must verify under the repaired file. A read error is retried, and then ends the start without moving the file, which may know more than `data/` |
| `reopen` took the first restart's old data as evidence for the second, and numbers went to other keys | It compared each directory with its own restart | Each restart since the openings last resumed needs a directory of the incarnation that it ended. One that ends exactly at the height needs votes there, which a restore lacks |

`ChainSpec::find_shared_height` now gives the last shared height for a home, a backup, a trust file and a cursor. After a
fork it is unknown, unless the data has the restart's own block.

A first draft refused all old data that ends exactly at the restart's height. That is the normal case for a halted chain
whose blocks were all exported, so the vote record decides instead.

**Tests.** `restart_evidence` has one for each row except the read error. That one is
`never_overwrites_unreadable_restarts_and_repairs_corrupt_ones_only_from_a_signed_block`, which had required the refusal. It now requires
it only for data of another incarnation. `restart_sequences` runs three restarts from random backups.

**Cost.** One signature check at a start whose list of restarts differs from the trust file.
