# One late chunk starved its shard on busy machines of one region

**Found by** a model that compared the cost of 0.6.0 with 0.5.0 on one machine ([the run](cost-of-the-fixes-in-0.6.0.md)).

**Symptom.** One of three runs of `wallet-mix` at 45,000/s had a p99 of 13.3 s and 187,084 refusals, while blocks seemed complete. It repeated in one of six runs at 46,000/s.
There the rate fell by 1,600/s for 17 s, which is over half of one shard's load. All 95,083 refusals were `shard_backlog`, although the pools had grown by only a few thousand.
So one shard's chunks had become small.

**Cause.** A shard that alone is late in a network of one region aims at a certificate 420 ms after sending, until another shard is late ([why](test-limits.md)). On cores that are 90% busy,
every certificate takes about that long, whatever its own chunk's size. Each chunk then lowered the budget by up to 30%, and all stayed timely, so nothing ended that state.
Release 0.5.0 has the same rule. The first run's output is gone, so it is not known that it had the late chunk that this needs.

**Fix.** The short target also ends when the shard's chunk is timely, and another shard's certificate is later and misses that target too.

**Tests.** `one_late_chunk_does_not_starve_its_shard_while_all_witnesses_are_slow` in the simulator, where the budget was 33 kB instead of 845 kB without the fix, and
`shard_that_was_late_once_regains_its_budget_if_other_chunks_are_slower`.

On 64 real validators at 46,000/s, one validator was paused three times for 1.2 s, to cause a late chunk. That worked in one run of each version. Without the fix, 99.5% of the chunks were included, the lowest budget fell
from 2.6 to 0.3 MB, and the p99 was 13.7 s with 85,047 refusals. With it and the mempool's changes, 99.8% were included, the lowest budget was 2.3 MB, and the p99 was 1.8 s without a refusal.

**Wrong guesses.** The mempool's new limits were the suspects, and two of them had lesser faults, which are fixed:

- One pause of a process set the verifier's queue to its minimum of 256 transfers. After a pause of 3 s, eight validators refused 2,982 operations, and those of 0.5.0 none (one run each, without the causes).
  The limit now falls only after batches have been late for a second. After a pause of 2 s, 64 validators answered `overloaded` 0, 917 and 0 times instead of 16,007 to 35,849. The pool refused more
  instead, and the latency did not improve: 46,000/s is too near the capacity.
- One refusal gave all admission the lowest priority for 16 blocks. That now also needs a height of waiting work.

The 36,000 payments of 16 legs in [another bug](bug-chunk-exceeds-message.md) need 6 or 7 chunks instead of 3. By calculation that is the intended limit on memory: each takes about 4 kB, so a height
has 3,100 of them, and a sender at most 10,200. It was not traced.

**Not explained:** the 7% of p50 and the 3.7% of CPU time above 0.5.0.

**Cost.** A throttled shard beside a busy one can try one larger chunk, and be late again.
