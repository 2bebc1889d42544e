# Wrong assumptions about systemd, kubectl, HTTP and runtimes

Found by a model that compared the code with the documentation of those systems.

## Fixed

| Symptom and cause | Fix | Test |
|---|---|---|
| A node never started if the clock stayed unsynchronized, because the unit waited for `systemd-time-wait-sync.service`, which has no timeout | The unit polls `timedatectl` itself, for at most 3 minutes and once after each boot, so a restart after a crash does not wait | `test_unit_waits_for_the_clock_once_and_with_a_limit` |
| `kubectl cp` ignores modes, so a validator's keys were readable by every user | The steps begin with `umask 077` | `test_setup_restricts_the_umask_before_it_copies_the_keys` |
| The webhook relay ignored a `Retry-After` with a date, and waited at most 60 s | It reads both forms, and waits up to 1 h. Later blocks wait as long | `reads_retry_after_as_seconds_or_a_date`, and the backoff's test, whose expected limit changed |
| Eleven calls with one `AbortSignal` made Node.js warn of a leak | They share one listener. `setMaxListeners` would have changed the caller's object | "a shared signal" in `failures.test.mjs` |

The unit's command ran with substitutes for `timedatectl` and `sleep`, and `systemd-analyze verify` read the unit. Neither systemd nor kubectl was run.

## Unchanged, with the reason

- **`SSL_CERT_FILE` also replaces the webhook receiver's trusted certificates.** An operator may set it to restrict exactly that trust, and adding the system's
  certificates would silently send events to any host with a public certificate. By its source, `rustls-native-certs` loads `SSL_CERT_DIR` in addition, which the manual now advises.
- **A refusal closes a browser's `EventSource`.** Only status 200 makes it reconnect. A node cannot tell it from a `fetch` with the same headers, and those clients, proxies and
  load balancers rely on the status to use another node. The page gets an `error` event and loses nothing, because it resumes with `cursor`. The manual now says so.
- **A fork can inherit a held lock under `PYTHON_GIL=0`, or from C code that runs no hooks.** The first overrides the module's declaration that it needs the lock. The second breaks
  the interpreter's own rules for forks. Hooks of `pthread_atfork` would cover it, but would also pause the runtime for every program that is started by a fork, and from signal handlers. This was read, not reproduced.
