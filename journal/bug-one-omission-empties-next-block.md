# One omitted chunk made the next ones late

**Found by** `load_below_the_capacity_of_one_block_gives_steady_full_blocks` at 36,000/s, which was then lowered to 30,000/s instead of fixing this.

**Symptom.** A block lacked one of 12 chunks, and the next had only that one. The interval had 92% of its chunks.

**Cause.** At that rate, certificates take 400 to 590 of the 600 ms. One omitted source makes every destination fall back, so each next chunk had the credits of two blocks
and 30% more bytes. Producers deferred credits only if over an eighth of the shards were late.

**Fix.** A shard also defers them after any omission, if its own certificate was later than 450 ms.

| Limit after one omission | Seed 6 at 36,000/s | Power loss at 22,000/s, seed 1 |
|---|---|---|
| None | 91.7% of chunks | 30% of credits in their debit's block |
| 400 ms, also after a late chunk | 99.3% | 18%, and the slowest debit exceeds the test's 5 s |
| **450 ms** | 98.6% | 29% |
| 500 ms | 95.8% | 29% |

The limit was chosen on those two runs. A later change of the replicas altered all runs. Seed 1 then had 93.8% without the rule, and 99.3% with it.

**Tests.** That test, at 36,000/s again, and the planner's `defers_credits_after_one_omitted_chunk_if_its_own_certificate_was_near_the_timeout`.

**Cost.** Near the capacity of one block, one omission, also by a faulty producer, moves credits to the block after their debit until certificates are fast again.
In that run of seed 1, 25% instead of 41% were in the same block. The credit p99 fell from 3.6 to 3.1 s, and the p50 rose from 2.0 to 2.1 s.
