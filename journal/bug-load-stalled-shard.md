# `basalt load` took a stalled shard for idle

Found by a model that tested the history (history-5).

**Symptom.** An earlier run's backlog executed after the opening balances were read, and a correct balance was reported
as too high.

**Cause.** The wait for an idle network examined only the chunks that a block included, and partitions skipped it.

**Fix.** Every run waits for two empty chunks of each shard, and refuses to start if a shard stays stalled. A backlog
could still outlast the 15 s after which a run starts on a busy network. The run now reads the chunks, and waits while they have
payments whose ids are over 5 s old, or credits over 10 blocks old, for at most `max_expiry_blocks`.

**Tests.** `reads_the_opening_balances_after_the_backlog_of_a_stalled_shard` and `waits_for_a_backlog_that_outlasts_the_idle_timeout`.

**Cost.** The set-up takes one block more. A network that other clients keep busy gets only a warning, after a wait of up to
138 blocks if their payments are that old.
