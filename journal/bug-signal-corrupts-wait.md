# An exception from a signal handler broke the wait for an event

Found by a model that tested the clients (known-10).

- **Symptom.** `next` raised `cannot release un-acquired lock`.
- **Cause.** `Future.result` waits on a condition variable that is written in Python.
- **Fix.** Callers wait on a `SimpleQueue`.
- **Not done.** A handler that raises between the return of `next` and the caller's assignment discards the block, which
  no iterator can detect. The caller must then restart from its stored height.
- **Test.** `test_events_survive_exceptions_from_frequent_signals`.
- **Cost.** None.
