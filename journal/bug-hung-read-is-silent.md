# One hung read silently ended a replica's snapshots, and kept it from exiting

**Found by** a model that tested the core with delayed reads.

**Symptom.** The node stayed ready with frozen history reports and no new snapshot, and ignored SIGTERM.

**Cause.** One thread scrubs, backfills and writes snapshots. Only writes of blocks and votes were watched, and the shutdown joined every thread without a timeout.

**Fix.** The store records each running read, write and sync. After 30 s the phase is `disk_stalled`, with a warning. The shutdown waits 10 s for its jobs, and
then exits as after a kill. Timing whole jobs was the alternative, but a large snapshot takes minutes.

**Tests.** `reports_the_time_of_a_running_operation`, and the table of phases. Only a run with strace has checked the exit.

**Cost.** Two short locks for each disk operation. The lane still waits for its read, so the node needs a restart if that never returns.
