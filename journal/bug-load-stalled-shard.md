# `basalt load` took a stalled shard for idle

Found by a model that tested the history (history-5).

**Symptom.** An earlier run's backlog executed after the opening balances were read, and a correct balance was reported
as too high.

**Cause.** The wait for an idle network examined only the chunks that a block included, and partitions skipped it.

**Fix.** Every run waits for two empty chunks of each shard, and refuses to start if a shard stays stalled.

**Tests.** `reads_the_opening_balances_after_the_backlog_of_a_stalled_shard`.

**Cost.** The set-up takes one block more. A network that is still busy after the wait gets only a warning, because
blocks do not tell a backlog from clients that use other accounts.
