# A backlog after a halt did not drain

[Unverified copies](backlog-at-one-owner.md) removed the cause. These are the earlier attempts.

**Found by** a model that tested under stress (stress-3).

**Symptom.** After a halt of 30 s, a load that had taken 75% of the CPU time kept over 400,000 transfers pending.

**Cause.** A backlog costs the spare time. Replicas resent every waiting transaction every two blocks, and scanned their pools for each block and chunk.
Every replica still verifies and pools a waiting transfer, where at most three do for a timely one, and each refused retry costs something.

**First attempt, kept.** A transaction is resent only after 2 chunks plus 2 for each height of work in the pool. Expiry and nonce gaps no longer scan all queues.
In the simulator, under 5% of a draining backlog is resent, instead of 12%, and a shard without chunks causes no resend. On a starved machine with full pools,
forwarding fell from 3.2 to 6.6 MB/s to under 0.8.

**It did not shorten the drain.** Five networks of 8 validators each had two cores of an otherwise idle machine, 5,000 to 7,800 transfers/s, and a halt of 20 s.
The figures are the pending transfers 60 s later, in three alternating runs. About 18,000 are in flight at 7,800/s without a backlog.

| Load, and its share of the CPU time | Before (045a1f7) | After (c2935b0) |
|---|---|---|
| 6,400/s, 65 to 74% | 13,200, 13,100, 12,100 | 17,500, 14,200, 27,600 |
| 7,100/s, 72 to 85% | 12,600, 20,500, 25,400 | 66,600, 13,000, 18,500 |
| 7,800/s, 75 to 100% | 98,900, 51,900, 53,000 | 148,200, 16,500, 108,300 |

The later code has the best and the worst run, and the higher median. It also has the changes of the planner and of payment ids. Three runs do not tell
a regression from noise. Both versions executed more than the load in every run, so neither showed a state that never ends.

**It does remove work.** One release build ran with and without its resend rule and expiry scan, side by side on two shared cores each, at 5,000/s with a halt of 30 s.
The figures are for each executed transfer, in three periods of 20 s. The load average was 260, and only the difference in bytes exceeds the noise.

| | Forwarded bytes | Event loop, µs | All threads, µs |
|---|---|---|---|
| Before the halt, both | 196, 279 | 40, 48 | 171, 199 |
| After it, without the rule | 5,852, 1,654, 1,332 | 141, 77, 69 | 330, 253, 213 |
| After it, with the rule | 416, 345, 317 | 70, 55, 69 | 255, 206, 228 |

**Second attempt, kept.** The rate of retries is proportional to what clients hold: 3 to 10 for each executed transfer in those runs. A replica now repeats a refusal
from its record, if the full check would refuse too. First attempts and executed transactions still read the state, so a repeat gets its outcome. With a retry at each height, a backlog of 1,000
transfers needs 1,862 reads for 5,514 attempts, and one of 4,000 needs 7,862 for 122,774. On real processes, two pairs of runs could not tell the gain in CPU time from
the noise, which was a factor of 2. No run had cores to itself, so the script of stress-3 was not repeated.

**Not built: sending a waiting transaction only to the producers that need it.**

- A chunk is built as soon as its predecessor is applied, and a late one skips a producer. Without knowing that chunk, a replica must send two chunks' worth to each of the next two
  producers. That is four copies, and a shard of the script's network has four replicas.
- Admission relies on every replica seeing the whole backlog. If each kept its own part, a shard would accept its limit once for each replica, and an accepted transaction would have one copy for longer.

**What still grows.** A retry is still decoded, hashed and answered. Only a longer `Retry-After` would bound that, which needs a new field between gateways and longer-lived records.
`basalt load` also asks for the status of each accepted transfer in each block, and resends it after 3 s. Both are bounded by the mempool.

**Tests.** `retries.rs` of the mempool, and `forwarding.rs` in the simulator.

**Cost.** If all copies of a transaction are lost during a backlog, its resend takes up to about 20 chunks instead of 2 blocks. While a replica has records of refusals,
its event loop hashes each submitted transaction.
