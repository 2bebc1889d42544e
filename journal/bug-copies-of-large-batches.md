# A flood of 16-leg payments aborted a validator at its documented memory

**Found by** a model that extended the abuse test (`bug-cosigned-batches-exceed-memory.md`). A model that tested limits found the cause with heaptrack.

**Symptom.** Sixteen connections repeated 4 MiB batches of payments with 16 signers. The validator aborted within 10 s under a cap of 480 MB, and peaked at 592 MB without one.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| A request held four decoded copies of its batch | The request, its submissions and its queries share each transaction. Only the replica that checks a batch copies it |
| The verifier counted transactions and signatures, and the pool only transactions | Both reserve `estimate_memory_bytes`, which counts legs, signatures, keys and index entries |
| A replica's copies were limited in encoded bytes, of which a leg has 4 and decodes to 32. One sender could fill them | They are limited in heap bytes, and one sender gets three quarters |
| Resend schedules kept executed transactions for up to 20 chunks | They keep hashes |
| A forward or a handoff of 4,096 transactions with 136 signatures had 36 MB, and was dropped | A message also ends at 2 MiB of legs and signatures |
| Each of 36 threads kept its peak in its own arena | Threads share 4 arenas, and buffers from 1 MiB on are mapped separately, instead of from 4 MiB |
| A 4 MiB body had a lease of 24 MB, below its body, decoded form, query and checked copy | Its lease is ten times the body |

**The arenas.** After the other fixes, heaptrack showed 216 MB live in 491 MB resident. One run each of 20 or 30 s, on a busy machine. The cap permits about 540 MB of `VmData`.

| Setting | Peak resident MB | `VmData` MB |
|---|---|---|
| Unchanged | 470 | 570 |
| At most 3 MiB of decoded legs and signatures in a chunk (development build) | 500 | 559 |
| 8 arenas | 415 | 509 |
| 4 arenas | 335, 335 | 374, 362 |
| Threshold of 1 MiB | 335 | 390 |
| Threshold of 256 KiB | 275 | 362 |

The first guess, that large chunks fill the arenas, was wrong: the relay allowance already limits them here. The threshold alone was the second choice, because
a preempted background thread can hold a shared arena's lock against the event loop. It passed the payments, but `largest-approvals` with 16 connections still aborted in 3 of 3 runs: each further thread that got a large job
added its peak. With both settings that case peaked at 300 MB. `operation-costs.md` has the effect on plain transfers. The threshold has since returned to 4 MiB, and observers have more arenas: see `validator-cpu.md`.

**Tests.** `validator_survives_floods_of_the_largest_payments_within_its_memory` was expected to fail, and now passes with a flood of 30 s. The abuse test's batches are now filled to just below
4 MiB, where two of four had exceeded it and were refused. `largest-approvals` has 16 connections again, and `largest-legs` is new. Unit tests: `large_transactions_fill_the_pool_by_their_memory`,
`large_copies_of_an_origin_are_limited_by_their_bytes` and `forwarded_lists_fit_a_message`.
