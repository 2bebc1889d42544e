# An exception from a signal handler broke the wait for an event

Found by a model that tested the clients (known-10).

- **Symptom.** `next` raised `cannot release un-acquired lock`, or a block was lost.
- **Cause.** `Future.result` waits on a condition variable that is written in Python. And the iterator advanced before it
  returned, although a handler can raise between that return and the caller's assignment.
- **Fix.** Callers wait on a `SimpleQueue`. The iterator advances in the following call, and only if the caller has read or
  kept the block, which a weak reference shows.
- **Rejected.** Advising a new iterator after such an exception, which weakens the promise. Advancing at the first read alone,
  which repeats the block in `list(islice(blocks, 2))`.
- **Test.** `test_events_survive_exceptions_from_frequent_signals` and `test_event_delivery.py`.
- **Cost.** A bare `next(blocks)` no longer skips a block. The second part needs an interpreter that counts references, as CPython does.
