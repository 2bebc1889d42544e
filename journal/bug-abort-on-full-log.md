# A node aborted if the disk of its log was full

**Found by** a model that tested the core (core-4).

**Symptom.** After a failed write the node ended with SIGABRT instead of exit status 1.

**Cause.** `eprintln!` panics if standard error cannot be written, and the node's panic hook aborts.

**Fix.** The command line ignores a failure to write its error.

**Test.** `exits_with_status_1_if_its_error_cannot_be_written` on a process.

**Cost.** None.
