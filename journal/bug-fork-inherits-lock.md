# Forked Python workers hung

Found by a model that tested the clients (api-7).

- **Symptom.** A worker that was forked during another thread's first request blocked for ever.
- **Cause.** It inherited a lock that the event loop held, here that of `cached_property` around a lazy import.
- **Fix.** A fork handler pauses the loop between two callbacks.
- **Test.** `test_forked_worker_inherits_no_lock_of_the_event_loop`.
- **Cost.** A fork waits for the current callback, for at most 5 s.
