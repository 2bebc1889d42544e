# A client took every file descriptor of its process

Found by a model that tested the SDKs.

- **Symptom.** With 3,000 concurrent orders and 1,024 open files, the example back end could not open its database, at every start.
- **Cause.** Each concurrent request opened a connection, and the idle ones stayed open.
- **Fix.** A pool derives its limits from `RLIMIT_NOFILE`. Reads have their own permits, so that they do not queue behind submissions that wait for a block.
  A fixed limit would have slowed the processes that have raised theirs.
- **Test.** `test_concurrent_calls_leave_file_descriptors`.
- **Cost.** With 1,024 files, one client has at most 256 single submissions in flight. Event streams and probes are not counted.
