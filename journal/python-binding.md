# Python on the Rust SDK

**Problem.** The Python SDK was a second implementation of 6,000 lines. Each wrong answer was fixed twice, and protocol version 5 would
have been written twice. It read 13,000 to 15,000 events a second, and took 72 s for a payroll that the wallet paid in 13 s. Its asyncio thread
deadlocked under gevent, or made Django refuse its database.

The package now has PyO3 bindings and Python data classes. It supersedes [python-sdk.md](python-sdk.md).

## Waiting

| Option | Assessment |
|---|---|
| `block_on` without the interpreter's lock, polling for signals | Not built: it stops every greenlet, and asyncio would need a second mechanism |
| `pyo3-async-runtimes` | Not built: Rust threads enter the interpreter, which is unsafe at its exit and around a fork, and it serves only asyncio |
| The call signals a socket, and Python blocks in `recv` | Built. Signals interrupt `recv`, gevent and eventlet replace it, and asyncio selects on it |

The native thread never enters the interpreter. A Python signer therefore runs in the caller: the call posts its messages and signals the socket.
That also gives it the caller's thread-local state, and lets asyncio await it.

## Forks

The runtime has one thread. A fork handler stops it between two polls, where it holds no lock, and the child starts its own. Idle workers of a larger
runtime would be queued in `parking_lot`'s global table, and rayon's global pool has no threads in a child, so the SDK uses neither. One thread
suffices: a feed takes 6 to 9 µs of CPU for each event, Python's share included.

Three hazards were found by reading, and each has a test:

- `rand`'s generator is not reseeded in a child, so forked workers would have generated equal keys.
- A greenlet that waits during a fork exists in both processes. The child's copy could take the parent's notification, so a waiter peeks first.
- A client that is rebuilt after a fork or `close` would have forgotten a restart or a conflict of epochs.

## Values

Results cross as JSON, so a new field of an event reaches Python without a change. For 100,000 payout rows, Python's objects took 0.55 s to read and
1.24 s for the receipts. Bypassing the constructors of the data classes gained 0.2 s and was dropped. A receipt now reuses its row's transfer.

Python's `ssl.SSLContext` does not reveal its client key, so `ssl_context` became two file options. A TLS tunnel in Python would have brought back a
Python thread.

## Tests

The mocks served JSON where the Rust SDK reads binary answers, and many tests patched internals. Lying nodes are now proxies of a real network that
flip bits, replace a reference, answer for another account or withhold history, whatever the format. The Rust tests keep the cases that need a forged chain.

The old tests found five gaps in the Rust SDK: a URL whose unescaped password moved into its path was accepted, an unknown outcome named no node, a
compressed reply had no clear error, a forgery ranked below an HTTP error as the cause, and an edited payout row got the wrong advice. The fault model
found that a payout waited two minutes before it refused during an outage.

## Figures

`scripts/benchmark_python.py`, with release builds on 32 cores that other builds and tests shared.

| Load average | Wallet's payroll | Python's | Events a second | Peak memory |
|---|---|---|---|---|
| 32 to 38, before receipts reused transfers | 9.0, 7.3, 6.4 s | 10.5, 9.4, 8.2 s | 146,000 to 209,000 | 402 MiB after 1.2 million events, 428 after 10.8 |
| 136 to 494 | 31.8, 23.7, 11.2 s | 25.6, 58.1, 10.7 s | 94,000 to 179,000 | 336 MiB after 2.4 million, 345 after 20.4 |

The first row's ratio of medians is 1.28. The second row's payrolls say nothing, so the gain of reusing transfers is not measured. The feed reads the same 1.2 million
events repeatedly with one client, in blocks of up to 28,000 transfers, which set the peak.
