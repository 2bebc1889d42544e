# Slow readers evicted large submissions

Found by a model that tested [the shared memory budget](read-memory-budget.md) on processes. While 400 addresses each read four statements of 400 KB slowly, a node handled none of 12 batches of
4,000 payments from another address. Each got `overloaded` or a closed connection.

**Cause.** Requests and responses had one table of leases. A batch leases 4 MiB, so its sender was the largest client, and the next response evicted it.

**Fix.** Each direction has its own table in the one pool. A full pool evicts a request only while requests hold over twice as much as responses, and otherwise a response.

| Option | Why not, or why |
|---|---|
| Separate pools again | Their sum aborted a validator, and smaller ones waste the idle direction's memory |
| Never evict a request for a response | A flood of bodies would then evict every response |
| Equal weights | Beside 128 MiB of reads, requests would keep 32 MiB, and the largest needs 40 |
| **Two to one** | Chosen. It fits that request, and without reads the largest proof of 64 MiB |

**Test.** `many_clients_with_small_bodies_evict_no_large_body_of_the_other_direction`.

**Cost.** None was measured. The response to a batch still competes with other responses, as in 0.5.0, but its transactions are then submitted.
