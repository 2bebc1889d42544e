# A trial of the restart procedure

A model that had written none of the restart code ran it on real processes: 4 to 8 validators, 2 shards and blocks of 400 ms, with a
dev build on a loaded machine. The first script used only the README, the runbook and the pages that it links.

## The restore during a payout

Under 200 transfers/s, a backup followed the chain to height 32, and a payout of 60,000 rows had made 17,552 final when all processes were
killed and all validators' disks deleted. The running payout ended with status 3 and 60,000 `unknown` rows. After the restart and a rerun, the
recipients' statements had each row exactly once, the next opening got a new number, and the audit passed. In another run the backup had
28,672 of 40,000 rows and the outage outlasted the id window: the rerun paid the other 11,328. The receipt of an undone transfer failed.

## Findings

| Input | Got | Now |
|---|---|---|
| A second restart before `reopen`, or a fork whose losing branch ends below H | **Issued numbers went to other keys,** because `--replaced-data` read only the blocks above H | It reads the last blocks of each directory |
| `--replaced-data HOME/data` | **The same** | Refused |
| `--replaced-data` of a node that stopped below H (found by reading) | It counted as proof that no number was issued | Refused without another option |
| An archive joins with a backup that has a retention (found by reading) | The only copy of older history stayed in `data.before-ID`, from which no command imports | Refused, with the export that keeps it |
| A client whose only node has halted on a notice | `node_behind`, "halted on a fork", without end | The problem has the notice, so the client stops with `ChainRestarted` |
| `accept` in the validators' homes, then `join` | No vote records, so the network never started | `accept` refuses a validator's home |
| A receipt from before a fork's end | The error advised a genesis without its trust file, which accepts the losing branch | Its own error |
| `localnet --observers 2` after a restart | The new node halted | New homes get the trust file |
| Runbook: a backup of two hours ago, which is the usual case | `/readyz` failed with the phase `resuming`, and `reopen` printed nothing | Step 4 confirms the time |
| Runbook: "export it with `--node`" after a fork | It fails unless that node has every shard | One export for each shard |
| Runbook: a node that has joined a later sibling which never ran | No way back was documented | In the table of halts |

The restart's approvals could confirm the time by themselves. They do not, because `approve` compares only clocks that may all be wrong, and a
step of the chain time cannot be undone.

## What held

Missed validators and observers halted alone. So did a 0.4.0 observer, once it ran the new binary. The steps refused partial, old, damaged and losing
backups, missing approvals, a running node, a proposer's clock an hour ahead and every form of a secret key. `join` survived SIGKILL at four
delays, and the validators one right after their start. Restarts worked at height 0, at and before the last height of an epoch, below an added
validator and a rotation, three in a row, with a third of stake without disks, after 15 days, and on a chain and backup of 0.4.0, whose payout
then paid its undone row once. Disks lost after a restart returned. Python's event iterator and calls raised `ChainRestartedError`; attempts signed
before the restart expired, and their orders then paid once.

One refusal stays: after a restart from a backup with a retention and without an archive, a payout whose lock is below the backup's first height cannot finish.

## The replaced tests

| Coverage of 0.4.0 | Assessment |
|---|---|
| A halted node refuses reads, on real processes | Lost; restored |
| An unconfirmed observer refuses reads, on real processes | Lost when new chains got version 5; restored on a chain of version 4, which then restarts |
| A reset refuses blocks without their chunks | Had no successor; `propose` now gets a damaged backup |
| A read error on the branch record | Had no test; one covers `data/restarts` |
| Validators below an observer's first block confirm no head | Gone with the code. It needs a restore by 0.4.0 whose validators are still below the observer's pruned heights after the upgrade |
| The expected failure of `upgrade.rs` | Restated for later releases. A node of 0.4.0 can still stay in `syncing_blocks`, as the changelog says |
| Those of `forged_history.rs`, `own_record.rs` and `branches.rs` | As strict, or restated as the limits in `docs/recovery.md` |

A second model compared these tests with those of 0.4.0.

| Coverage of 0.4.0 | Assessment |
|---|---|
| A node that is restored from the backup of a replaced branch stops only itself | Lost; restored |
| A gateway without data follows the chain below a lost change | Lost; restored, together with the first test of `recovery confirm` |
| The observer that reaches no validator; a restore into a home of another branch | As strict |
| An export takes no higher head of a replaced branch | Had no successor. One now covers the export, the audit and the trial balance, after the restart is accepted. A client that has not accepted it and reaches only old nodes cannot know |
| A backup has no epoch proof above its last height | It may have one now. The restart test exports such a backup, and continues it |
| The saved height | Stricter. The one case that it had dropped is back |
| The chain resumes after a pause of three weeks | Only the first halt was checked. Now all nodes halt, and resume with the true time once confirmed |
