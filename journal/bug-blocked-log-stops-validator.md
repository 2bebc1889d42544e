# A full standard error stopped a validator

- **Symptom.** With a pipe that nobody read, the event loop blocked in a log call. `/readyz` stayed 200 and SIGTERM did nothing. A third of stake halted the chain.
- **Fix.** One thread writes the log, behind a queue of 8,192 lines that drops the rest and later reports their number. The final error and a panic's report wait 1 s and 5 s at most.
- **Rejected.** `tracing-appender`: when its queue is full at the exit, its guard prints to standard output, which is usually the same pipe.
- **Tests.** `finalizes_and_stops_while_nobody_reads_its_log` on a process, and a unit test of the queue.
- **Cost.** An abort loses the lines that are still queued.
