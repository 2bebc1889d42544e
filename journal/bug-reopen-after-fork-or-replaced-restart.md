# `reopen` took too little evidence, and stopped at the first error

**Found by** a model that tested the restart commands after their previous fixes.

| Symptom | Cause | Fix |
|---|---|---|
| After a fork, the losing branch's account numbers went to other keys | The kept branch's data counted as evidence, and `--accounts` skipped every check | Openings resume only if some old data differs from the chain, or with `--reserve`. Listed accounts are returned either way |
| So did those undone by a restart that another replaced before `reopen` | Only the restarts of the trust file needed evidence | So does each replaced restart that the old data names |
| After a fork, a backup without history made `reopen` fail before it returned any account | The search for the fork read heights that no node retained | It compares the highest height first, and searches only the retained ones. Its errors no longer stop the rotations |
| One stopped shard stopped all | `try_join_all` | An unavailable shard is named, and the others finish. A wrong key still fails before anything is sent |

**Rejected.** Refusing the whole command without the losing data would keep owners out of their listed accounts.

**Cost.** A fork above the restart's height needs `--reserve`, because no data differs from the kept blocks.

**Tests.** `a_restart_after_a_fork_invalidates_the_losing_blocks_below_its_height`, `reopen_needs_evidence_of_a_restart_that_another_has_replaced`,
`reopen_returns_an_account_after_a_fork_with_a_backup_that_lacks_the_history`, `a_shard_without_replicas_stalls_no_other_shard_after_a_restart`.
