# What a waiting transfer costs

**Problem.** A replica sent each transaction that missed its first chunk to all 12 replicas, which verified and pooled it. While chunks are late, every
transaction misses it. On the reference network, `verify_transactions` ran 113 ms for each machine and second at 50,000/s, and 930 ms at 100,000/s.

**Roofline.** The replica that accepts a transaction must verify it to answer, and its producer must verify it or be banned: two signatures, at 6 µs each in a
batch of 256 and 15 µs alone. A further copy costs its 200 bytes and a hash, about 3.5 µs (calculated). Twelve of those are 2% of a transfer's 1,730 µs.

## Kept: unverified copies

Forwarding is as before, so a lost replica or producer loses no more than it did. It is local policy, and needs no new message.

- A replica stores each copy unverified, in a queue for each origin.
- The producer of the open height verifies new copies as they arrive. Once it has the body of the preceding chunk, it verifies the older ones that this lacks.
  It repeats that if the chain includes another body or none, and its build then waits for at most 80 ms.
- If an origin's copies exceed its share of a chunk, the job checks all against the state, runs the pool's own selection on them, and verifies only the result.
  Taking the oldest would be cheaper, but a heavy sender, declines or a congested destination would then hide the others.
- Admission counts the copies of each origin as at most the replica's own pool, and as if they resembled it. So a flood leaves an equal share.
- A review found that one faulty replica could pin 660 MB with large copies, and stop prefetching by feigning a backlog. Each origin now has 16 MiB, and counts toward a
  backlog with no more than the next largest. Two faulty replicas of a shard can still feign one.
- A client that repeats a transaction at another replica keeps the age of its copy. In a backlog that replica does not forward it again.

Verified copies in the pool were rejected on paper: a forged copy would hide the valid one, or fill its victim's limit, until the holder's turn.

| Simulator, by itself | Every copy verified | Unverified copies |
|---|---|---|
| Verifications of a timely transfer, 8 replicas | 3 or more | 2.06 |
| In a backlog of 4 replicas, without resends (1.75 when timely) | 4 | 2.0 |
| 90,000/s offered on 12 hosts, seeds 0 to 3: verifications | 10.7, 10.1, 10.3, 10.5 | 4.4, 4.2, 4.1, 4.1 |
| Finalized thousands/s | 67.2, 69.2, 66.4, 67.4 | 69.0, 72.5, 56.3, 72.9 |
| 120,000/s offered | 64.2, 65.8, 61.3, 67.8 | 62.1, 61.2, 64.3, 67.1 |

The first column's two upper rows are calculated. The counts under overload include unexecuted transfers, and resends to a random replica every 3 s. Without those
resends they are 3.3 instead of 5.0. **The rate did not change by more than its noise.** With admission for free, 100,000/s offered gave 66,200 and 70,700/s instead
of 61,300, so at most a tenth is left here.

64 real validators on one idle machine of 32 cores finalized 8,800, 45,300 and 33,200 of 120,000/s before, and 37,100, 34,800 and 44,200 after, in alternating runs of 12 s.
That too is within the noise. On the reference network in the two-block cycle, the jobs of admission took 274 ms for each machine and second instead of 1,077, with other changes in between.

| Step | Effect |
|---|---|
| The first version let every resend start a new origin | 63,100/s instead of 68,200 at 120,000/s offered |
| It selected a whole budget, although credits take half, and verified every later arrival at the highest priority | 6.7 to 7.4 verifications, and 53,400 to 62,500/s. Correcting both gave the table's figures |
| One job checks and verifies while the pool has spare capacity | One wait for a thread less, which took 1.2 ms at 50,000/s and 4.5 ms at 100,000/s. Not measured by itself |
| All admission at the priority of witnesses | 59,300/s instead of 63,300 on three seeds. It now applies only without refusals, and to long queues: 61,700/s |
| The successor of a late chunk skips its early verification | 4.9 verifications instead of 5.9. A hot sender's 20,000 copies then missed their chunk on the reference network, so long queues do not skip |
| Copies count as up to twice the pool | No effect on a saturated destination; removed |

## A halt

`basalt-sim --load halt --hosts 12 --rate 48000 --seconds 30 --after-seconds 170`, seeds 1 and 2. The same hosts finalize 60,800 of 70,000/s offered, so the spare capacity allows a drain in 112 s.

| Clients | Finalized during the drain | Drained after |
|---|---|---|
| The simulator's: every 3 s at a random replica | 55,900 and 55,200/s | Not within 170 s; about 190 s at that rate |
| Those of `basalt load`, patched in: at the same replica, after 3, 6 and 12 s and then every 8 s | At least 59,200 and 58,800/s | About 105 s, and 120 s |

So the target of 1.25 times holds for clients that back off, and not for the others. A retry at another replica finds no record of its refusal there, and costs a read of the state.
Real processes were not measured.

## A hot sender

8 validators and 8 shards on a busy machine carried 15,000/s of one account, in bursts of 3,000, at a credit p99 of 2.24 s, and 2,000/s of others at 1.66 s. On the reference network
the shard was in the two-block cycle, and the limit of 32,768 pending transactions held the sender to about 9,000/s. It is now 65,536; that run was not repeated here.

## Not built

- **Coalescing the batches of clients.** They have 4 to 7 transactions, and a delay of 50 ms would save under 1% of a machine. It would limit each sequential client to 20 requests a second.
- **A `Retry-After` that follows the backlog.** An early retry is refused on the event loop without a job, and `basalt load` backs off to 8 s. It would help the first row of the halt.
- **One owner for each sender.** A resend to another replica costs one verification now.

## Reverted: backlogs that wait at their owners

The commit "Let a backlog wait at the replicas that accepted it" (16985ce4) had owners that forwarded only their share of two chunks, reports of their backlogs, and a standby in
another region. At 90,000/s it needed 6.2 verifications instead of 9.6, and 1,500 bytes instead of 2,100. The rate and the drain did not clearly improve. On one seed with slow
links the maximum latency rose from 6.5 to 10.4 s, for an unknown cause. It had 1,150 lines, and owners misjudged the capacity for 8 s after a halt.
