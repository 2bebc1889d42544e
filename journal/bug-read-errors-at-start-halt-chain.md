# Brief read errors during a restart halted the chain

**Found by.** A model that retested the storage fixes (recheck-store-1). No release has it.

**How it showed.** Validators started while `data/votes` or their newest blocks gave `EIO` for 3 s. The chain stayed
halted until an operator restarted them.

**Cause.** A node now starts despite unreadable files, but reads its votes and derives its head only at the start.

**Fix.** The node polls those files. Once they are readable and it stores no new block for 5 s, it exits, and its
supervisor restarts it. A node that has recovered from its peers keeps running.

**Tests.** `reports_data_that_becomes_readable_after_the_opening` in the store, and
`requires_a_restart_once_the_vote_record_is_readable_again` in the node.

**Cost.** The recovery needs a supervisor, as in 0.3.0.
