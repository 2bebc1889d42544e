# Prefetch

## Problem

At 100,000/s a chunk's witness has about 1 MB and goes to 60 members. Each machine received and verified its 40 witnesses in one
burst after the chunks closed. On the reference network at 50,000/s that phase took 550 ms, with 35% of the cores idle, and the
floor of its wide-area hops is about 100 ms. Only the transactions of the last 200 ms cannot be known earlier.

## Design

No validity rule changes: a member rebuilds the canonical witness and runs the same validator.

- **Segments** have witness elements in witness encoding. The producer executes the proposed previous chunk on an overlay, so the
  leaves and hashes are already those of the parent block, and no segment repeats a hash.
- **The delta** is a byte-level list of copies and literals. It knows no witness part, so a wrong guess costs bytes and never a result.
  A copy that continues in its segment takes one byte. The offset and length of a general compressor would take about three (not measured).
- **Signatures** are cached as whole claims of key, digest and signature. A segment's key is unproved, and helps only if execution derives the same claim.
- **Each payload** uses the existing parts, relays, repairs and allowance. Segments take at most half of the relays, and together have the size limit of one witness.
- **Members without segments** pull them from the producer. Added members and those of a backup get the whole witness.

Payment proofs are not prefetched. New ids share one path, and old ones would need page reads for a guess.
A faulty producer can fill its share of the allowance with useless but well-formed segments, as it could with its own free transactions.

## Gain and cost by itself

A quarter of the reference network (25 machines of 4 cores, rates times 4), one run of 20 s each, with `protocol.prefetch` off and on:

| Rate | Credit p50, p99 without | With | CPU ms per machine and second |
|---|---|---|---|
| 50,000/s | 1.21, 1.77 s | 1.09, 1.63 s | |
| 100,000/s | 1.49, 2.62 s | 1.32, 2.06 s, falling to 1.8 s after the step from idle | 2,350 and 2,630 |

`cargo bench -p basalt-witness --bench prefetch`, on a shared machine whose runs differ by a quarter. The last sixth of the transactions is not prefetched.

| Transfers, segments | Witness | Segments + delta | Validation | Segments + closing validation | Delta encoding |
|---|---|---|---|---|---|
| 400, 1 | 270 kB | 247 + 27 kB | 2.9 ms | 2.0 + 1.5 ms | 0.4 ms |
| 1,560, 3 | 801 kB | 768 + 98 kB | 9.5 ms | 7.7 + 4.7 ms | 2.2 ms, then 1.1 ms with fingerprints in the index |

So the critical path has an eighth of the bytes and half of the validation. The price is 2 to 8% more bytes, because each later leaf
makes one earlier hash unnecessary, and 20 to 30% more validation, because every signature batch costs a fixed 0.4 ms.
One batch for the segments of all of a member's committees would save about 2% of a machine's time (calculated), and is not built.

The simulator charges a third of a validation to execution and the rest to signatures, where they are verified. It shows a loss only where its
slowest hosts are saturated: at 45,000/s on 1.6 cores, a p99 of 2.2 to 2.6 s instead of 2.0 s.

## When segments start

`basalt-sim --load healthy`, 10 s, credit p50 and p99 in seconds. The drafts differed in their minimum segment size.

| Start | 100,000/s, 3 cores | 70,000/s, 2 cores, seeds 1 and 2 |
|---|---|---|
| No prefetch | 1.27, 1.83 | 1.43, 2.02; 1.40, 1.98 |
| The previous producer pushes its body at once; unverified credits | 1.11, 1.69 | |
| The same, with credits only from the proposal | 0.98, 1.55 | 1.19, 1.90; 1.07, 1.67 |
| The previous chunk's certificate | 1.00, 1.57 | 1.30, 2.19; 1.07, 1.67 |
| **The parent's verified proposal** | 1.00, 1.57 | 1.16, 1.73; 1.14, 1.68 |

I expected the earliest start to win. But earlier segments compete with the previous delta and with block verification, which are on the
critical path. The proposal also names the exact previous chunk and credits, so no unverified word decides what is sent.

A block that lacks one chunk waits for its deadline, which left no time for segments, and on the reference network the next block then lacked
nearly all chunks. So without a proposal 300 ms into the height, a producer starts once it has its predecessor's certificate. It then uses the unverified batches
of their own producers, up to twice the median size. With `--coalition 2 --attacks withheld-chunks`, the latest certificate fell from 546 to 277 ms at 70,000/s
on 2 cores, and from 569 to 175 ms at 100,000/s on 3.

On the whole reference network, every block waited for its deadline after the first late chunk, with machines 55 to 61% busy. There an earlier start won, against the simulator's
advice: the previous producer pushes its body at once, segments start 240 ms after that, and the last one leaves 170 ms before the close instead of 100 ms.
One run each, before the rule of the previous paragraph:

| Credit p50, p99, and share of chunks | 70,000/s | 100,000/s |
|---|---|---|
| From the proposal | 1.65, 3.36 s, 97% | 2.80, 6.1 s, 72% |
| Early | 1.64, 2.98 s, 99% | 2.40, 5.1 s, 81% |

While proposals are timely, the early start costs 70 to 100 ms in the simulator, because it delays block verification. So it applies only after a proposal that arrived over 300 ms into its height.

## What failed

- Segment jobs on the background lane queued ahead of admission, and transactions missed their chunks: p99 2.9 s instead of 2.0 s. They have a lane of their own.
- With the usual repair delay, members pulled nine times as many parts. A segment's delay is 100 ms longer.
- Urgent block verification gained nothing.
- An early start without a certificate, once most of the producer's own validations had finished, gained nothing in six simulated pairs.
- The plan's expected size lags by two heights, so the first large chunks after a step from idle had no segments. The mempool's size now counts too. Its gain is not measured.
- Segments during a backlog cost a third of the rate (56,000 to 80,000/s against 105,000/s, simulated). The budget and the selection changed before the chunk closed.
  There are now none. Segments with only credits, up to half of the budget and from a late predecessor's certificate on, gained nothing in five simulated pairs and lost 23% in one.
  The simulator's hosts are saturated then, unlike the real ones, so this is worth one run on machines.
- A segment that got one relay from a nearly used allowance was copied three times, which added 45% to all bytes. Each now has four parts or is not sent.
- Choosing the committee again at the close added up to six members, each with a whole witness. The first choice now stays unless a member has failed.
- A first segment with everything available, instead of an equal share, gained nothing in four simulated pairs, and was far worse in one.
- A spare part for each delta: p99 1.56 s instead of 1.53 s while healthy, and 1.51 s instead of 1.57 s with 0.5% loss (simulated). Not kept.

## Backlogs, late chunks and early closing

**Problem.** The reference network collapsed at 70,000/s with machines 60 to 70% busy. A block that waited for its deadline was final about 1,000 ms
after the close, which took the next chunks' lead. A late chunk doubled the next one, which then had no segments and was late too.

**Limit.** The loop from a close to the next has 1,000 ms. Finality takes 330 ms from the proposal, so a certificate may take 650 ms, and 850 ms if the
next chunk is built on the proposal. A certificate needs about the 94th percentile of its members, so the slowest tenth of the machines sets the capacity, not the median one.

**Chained chunks were rejected by calculation.** If every chunk is late, they give a p99 of 2.9 instead of 3.9 s. But segments can fill the height that a late shard
skips without any new rule, and the next chunk is then timely. Chaining changes inboxes, grants, records and recovery.

### Design

- Segments start at the previous chunk's certificate, also if that chunk is late, and also in a backlog. They have what the mempool would select for 8/9 of the budget.
- The chunk selects prefetched transactions first, and its budget grows to hold them. Changes of selection and budget had caused the earlier loss of a third.
- A producer builds on the prevoted proposal if its send time has come (`ParentState` reads the state through the pending update). The delta names that
  proposal, and members validate it once the block is final. No validity rule changes.
- In a congested network a full chunk has no segments, others have at most the size of the latest chunk, and none closes early.

### What each part gains

`basalt-sim --load healthy --cloud --hosts 45 --rate 75000`, 12 to 14 s, seeds 1 and 2. Other parts changed a little between the rows.

| Start of segments | Early close | Credit p99, s | Chunks |
|---|---|---|---|
| Before (2e85b958) | None | 4.0, 3.6 | 95, 93% |
| Certificate | At the proposal | 2.8, 3.0 | 99, 98% |
| 240 ms after the previous close | At the proposal | 3.1, 4.0 | 99, 91% |
| 240 ms after the previous close | At the prevotes | 4.1, 4.0 | 89, 88% |
| Certificate | At the prevotes | 2.4, 2.6 | 100, 99% |
| **The same, only while most certificates are early** | | 2.9, 2.8 | 99, 98% |

With the second row, a power loss at 50,000/s carried 46,700 instead of 41,600/s, and 85,000/s had a p99 of 3.8 instead of 3.1 s (one seed each).

On the reference network, a close at the proposal gained little. Certificates came 250 to 370 ms after the parent's finality instead of 370 to 410 ms, although the
chunk closed 250 ms sooner: the delta competed with block verification, and members wait for finality anyway. The lead then rose without effect. The prevotes
precede finality by about 125 ms, which is the median delta's time in transit. Validating and endorsing before finality might gain 50 to 100 ms more (calculated), and is not built.

### Full work conservation failed

I expected continuous segments to raise the rate under overload. They raised the CPU use, and lowered the rate. Without idle times, the slowest hosts' queues grow without
limit, committees grow, and chunks miss all three blocks. `--hosts 12 --rate 90000`, 24 s, seeds 8, 1 and 2:

| Under overload | Thousands/s | Busy | Bytes of growth and lost chunks |
|---|---|---|---|
| Before: no segments, shards in phase | 65, 66, 65 | Not measured | Not measured |
| Segments, budgets aimed at 1,300 ms with a low gain | 52, 41, 61 | 86-87% | 25-57% |
| The same at 1,050 ms | 52, 50, 55 | 85-89% | 22-41% |
| Segments, 700 ms | 56, 61 | 84% | 2-6% |
| **No segments for full chunks** | 62, 62, 61 | 82-85% | 5-16% |

The target of 700 ms was in 5018a036, and was a mistake. Certificate times depend little on size, so budgets fell: the reference network carried 58,000 of 70,000/s
against 65,700/s before, and 26,000/s without a region, with machines 57% busy. After a simulated halt of 30 s it drained at 41,500 instead of 52,600/s.

Shards now enter the two-block cycle one by one, so they are often staggered. That costs about 5% against the cycle in phase in the table above, for the same reason, so nothing forces either.
Staggered shards lost a chunk in 4 of 21 runs of `check_overload`. A target of 1,100 instead of 1,250 ms in a loaded network gave 0 of 12, at the same mean rate of 68,000/s.
A smaller budget after a chunk that is two blocks late, or after a block with a late median, gained nothing.
Segments before a proposal that omits the shard were also dropped: a slow producer's announcement came after it, and a hot shard wasted a whole chunk.

### Left open

These ran on 6af4d046, one seed each. The earlier figures are from commits that also lack other changes of committees and duties, so the causes are not separated.

| Simulated case | Before | After |
|---|---|---|
| The 55 s after a halt of 30 s at 35,000/s, 12 hosts | 52,600/s, in phase | **44,500/s,** staggered. Lost chunks had 24% as many bytes as included ones |
| A shard that sends 15,000 of 50,000/s, credit p99 | 1.59 s | 1.76 s |
| That shard beside stragglers at 25,000/s, credit p99 | 3.8 s | **7.8 s.** It lost a chunk after two growths. An intermediate commit had 4.5 and 4.1 s on two other seeds, against 3.8 and 4.5 s |

One account that sends 15,000/s was not measured. In the first two seconds after a step from idle to 75,000/s, the p99 was 1.7 to 2.0 s, which is that of timely blocks later.
A budget that follows the queues of the slowest counted members, instead of the majority's latency, is the next thing to try.

### The open results on more seeds

The stragglers and the halt ran again on 9d4de6a7, against 0ebc38c7, which precedes all changes of this section. Neither shows a regression of the nodes, so no rule changed.

**The hot shard beside stragglers varies with the seed.** `--load hot-stragglers --rate 25000 --cores 3 --seconds 20 --after-seconds 1`:

| Credit p99, s | Seed 1 | 2 | 3 | 4 | 5 | 6 | Mean |
|---|---|---|---|---|---|---|---|
| 0ebc38c7 | 8.8 | 6.8 | 3.3 | 7.3 | 4.3 | 6.3 | 6.1 |
| 9d4de6a7 | 3.6 | 3.8 | 4.7 | 5.2 | 5.7 | 4.9 | 4.6 |

**Most of the loss after a halt comes from the simulated client.** Since 00494dcc it leaves a silent replica after 400 ms, and the run with 52,600/s preceded that.
`--load halt --hosts 12 --rate 35000 --seconds 30 --after-seconds 30` covers the first 30 s instead of 55 s, so all rates are lower:

| Thousands/s | Seeds 1, 2 and 3 | Mean |
|---|---|---|
| 0ebc38c7, whose clients reroute nothing | 42.8, 48.0, 45.4 | 45.4 |
| 9d4de6a7 with those clients | 47.4, 40.3, 43.3 | 43.6 |
| 9d4de6a7 | 36.6, 37.3, 36.6 | 36.8 |
| The same, and no validator is marked as slow | 36.1, 37.9, 41.3 | 38.4 |
| No segments in a congested network | 36.5 | |
| Budgets fall only after a chunk that is two blocks late, then to 85%, and ignore the time of segments | 38.8 | |

Real clients do leave silent replicas, so **the lower rate is the realistic one,** and it barely exceeds the offered load. The earlier nodes were not run with such clients.
Why they cost 16% is open. They move the whole backlog to the half of the replicas that kept running, and a transfer then takes 5,900 instead of 4,800 bytes between regions.

The last row's policy carried 78,700 instead of 71,800/s on the reference network at an offered 80,000/s, but 33,700 instead of 40,500/s without a region, with more CPU time stolen.
It gained nothing after a [simulated crash of a fifth of stake](coalitions.md#the-cost-of-the-crash-came-from-a-withdrawn-budget-target), and is not kept.
