# What a restart cannot repair

A model that read the journal and the docs listed these. Each was examined again with the fixes of the restart commands.

| Case | Attempt | Why the rest cannot be fixed |
|---|---|---|
| All replicas of a shard lose their disks after a restart, before its next certified snapshot | It now [recovers from a copy in the home](bug-unprotected-shard-after-restart.md). If the homes are lost too, the restart's backup and the later endorsed chunks restore it. The runbook now keeps that backup until no shard is unprotected, and `restore` refuses an older one | Without a backup, the state must be on other validators before the first payment. That is a pause of 14 to 55 minutes at 200 million accounts, in every restart |
| A surviving replica has a chunk whose block is corrupt, and most other disks are lost | None needed for the false answer, by reading: only a restart now replaces a height, and a node refuses data with any chunk above it | The block's commit is the only proof that the chunk was final, and no copy is left. A chunk alone may also be one that consensus omitted, so adopting it could invent payments. That loss exceeds a third of stake |
| A node that is cut off during a restart answers a client that has not accepted it | None in code | Neither has any message from the new incarnation, so the run equals one in which the chain has only halted. A read without `min_height` needs a quorum, and fails. Refusing the others after a time without a third of stake would only shorten the false answers, and would stop the export from surviving nodes with which a restart begins. A lease would close the gap only if every restart waited for its end, and its expiry would also end the reads by which operators reconcile a halted chain |
| A hold expires during the outage, after its settlement was undone | Three rules on paper, none in code. A grace period after the pause pays in a block after the expiry, also for a hold that nobody had settled. A chain time that stays at block H during the pause dates the repeat hours early, and refuses every current payment id, those of the freezes too. Carrying the settlement in the restart's file lets its unsigned part move money | The block of the repeat is dated either after the expiry, when no block may pay a leg, or before it, when no transaction may execute because the time is over a minute behind. Any other payment needs the payer's key. No release happens in the pause, so the runbook now freezes those payers, which keeps the amount in their accounts |
| Both branches of a fork issued one account number | `reopen` now fails for that row, and tells the operator to freeze the account. It was a warning with status 0 | Two owners hold one number, and payers name nothing else. Either assignment wrongs one of them |
| A branch that a restore of 0.4.0 or earlier replaced still verifies | It [no longer halts the validators](bug-replaced-branch-halts-validators.md). A restart with `--after-fork` at the current head ends it, because earlier blocks then need a hash link | Both branches have the same signing domain and the same keys, so only a later decision of the validators can tell them apart |
| `reopen` gets incomplete evidence | It now refuses data of another restart, data that a restore wrote or that ends a minute early, and missing data for an earlier restart that was never reopened. It also [gets the approvers' counts](bug-reopen-trusts-a-short-list.md) | The highest issued number exists only in the undone blocks and in the back end. If the node that ran longest is lost, no file shows that it ran longer. A bound from the elapsed time and the chunk size would reserve millions of numbers for each minute |
