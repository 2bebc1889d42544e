# Late chunks in the node

`late-inclusion.md` has the validity rules and the two prototypes. This entry has what the node does with them: who waits, how chunks are
sized, how committees grow. It replaces the planner of `planner.md`.

Unless stated, figures are from `basalt-sim --load CASE --seconds 20` with 160 validators, at 25,000 transfers/s, as ranges over two or three
seeds. They include a fault's first seconds. Each comparison ran on one build, but other parts changed between comparisons, and seeds differ by up to
10% under overload. In a region loss the p99 cannot fall below about 7 s, because a client resubmits only after 3 s what a lost replica had accepted.

| Case, seeds 1 to 3 | Version 2 | The prototype | The product |
|---|---|---|---|
| Healthy, credit p99 | 1.86-1.90 s | 1.85-1.87 s | 1.84-1.86 s |
| 0.5% loss between regions, p99 | 1.92-1.97 s | | 1.85-1.87 s |
| Region loss, rate | 14,600-14,800/s | 23,100-23,200/s | 21,700-24,100/s |
| Region loss, p99 | 14.9-16.5 s | 8.2-8.6 s | 7.8-8.2 s |
| Stragglers, p99 | 8.2-11.1 s | 7.0-7.2 s | 6.0-7.3 s |
| Power loss, p99 | 3.0-5.1 s | 3.8-4.5 s | 3.6-3.7 s |
| Offered 75,000/s | 47,400-48,600/s | 63,500-68,600/s | 71,400-72,800/s |
| Healthy at 45,000/s, p99 | 3.7-4.0 s | 5.2-5.4 s | **4.2-4.6 s, worse** |
| A shard with 30% of the transfers, p99 | 5.8-11.3 s | | 4.5-5.1 s |

Two runs with a fault had 19 blocks in the 20 s, and all others 20. At 45,000/s a chunk takes about all the time between two finalities, so shards
alternate between the cycles. Version 2 stayed in the short one by leaving most credits to the next block.

## Waiting

The prototype waited for two blocks on a producer's word. A fifth of producers that announced chunks and sent none raised its credit p99 from
8.9 to 16.9 s. Endorsements of a third of the seats prove less than it seems, because a producer can send its witness to just that many. So the
bound comes from what each kind of evidence buys: one block for endorsements, and for a certificate its inclusion, because the waiting producer passes it on.

A withheld certificate could still discard the honest chunk of `p + 2`. A message from that producer to the proposers would prevent it. Instead a
block with a chunk that is two blocks late always waits for its deadline, which needs no message.

The second producer at first competed as soon as its lead allowed. Waiting 150 ms into its height for the certificate raised the rate at an
offered 120,000/s from 61,800-76,000 to 65,000-77,700/s. 250 ms gained nothing more.

## Sizing

| Rule | Result |
|---|---|
| Budget = size x target / latency, up to four times | 49,500 to 71,300/s at an offered 75,000/s. One certificate in a quiet moment tripled a chunk, and three blocks in a row were empty |
| At most 25% more for each chunk; a separate limit for backoff; half the budget for a competing chunk | 60,700-72,200/s |
| Only the time of the first third of endorsements, with a target of 900 or 1,050 ms | 59,600-69,600/s, and 44,700-63,800/s at an offered 120,000/s. The fast machines are a third, so the signal misses the saturation of the slow ones |
| **The certificate's time, held within 1.25 to 1.6 times that of the first third** | 69,200-74,400/s, and 70,600-71,800/s |
| The same with at most 10% more for each chunk | No clear difference |
| A target of 1,100 instead of 1,300 ms | Region loss 22,300-24,000 instead of 23,700-24,200/s, but 67,000 instead of 60,400/s at an offered 120,000/s. The target is 1,250 ms |
| A target of 1,800 ms with decreases of at most 10%, on the reference network without a region | 23,000 instead of 30,000/s |
| Holding a chunk to the size that meets its own block, while the backlog is under 1.6 times that | Worse at 45,000/s: credit p99 5.3-5.5 instead of 4.5-4.8 s. Full chunks take no same-block credits |

The budget starts at its maximum. The relay allowance already limits how fast chunks grow, so a second slow start only added latency.

A shard on a throttled link showed two further faults. Its credit window assumed one full chunk a block, so overdue credits forced chunks of one and a half
budgets. And a chunk that a smaller successor replaced left no sample, while the successor's early certificate raised the budget.

## A hot shard beside stragglers

The reference network's hot shard carried 5,100 of 7,800/s. `--load hot-stragglers --seconds 30 --hosts 40 --cores 2` gives about the same, and a trace showed the
budget as the limit. The shard needs 2.4 MB in each second block. Slow members moved its certificates between 700 and 1,500 ms almost regardless of size, so the budget
drifted around the target, at 1.4 to 2.7 MB in one seed, although nearly every chunk made its second block. Other shards do not use their budget, and so lose nothing.

| Rule | Credited transfers/s of the hot shard, seeds 1 to 5 | Unrelated credit p99, s |
|---|---|---|
| Before | 6,500, 5,900, 3,600, 5,000, 3,900 | 7.7, 8.2, 8.5, 8.1, 7.5 |
| A decrease takes two slow chunks in a row | 6,200, 5,000, 3,700 | 8.1, 7.5, 7.6 |
| The faster of the last two chunks counts | 6,300, 6,000, 5,500 | 8.2, 7.7, 7.8 |
| A hot shard's ratio times 1.2 | 6,100, 6,400, 5,200 | 7.7, 7.2, 8.0 |
| Times 1.6 | 6,200, 6,300, 6,500 | 7.6, 7.8, 8.3 |
| A hot shard's budget stays while its chunks make the second block | 6,100, 5,900, 4,600, 5,700, 4,400 | 8.5, 7.6, 7.8, 8.2, 7.7 |
| **It grows while they do** | 6,500, 6,500, 6,000, 6,300, 4,800 | 7.6, 7.6, 8.0, 8.4, 9.3 |

The last rule needs no new constant. These rates omit the transfers in progress at the end, so keeping up would show as about 6,800/s (calculated). The price is
the CPU time of the added transfers: the unrelated p50 rose from 3.6-4.1 to 4.1-4.6 s. A hot shard weighs 2.4 times as much there as on the reference network. With
the default 20 hosts, which it saturates, it carried 3,400-5,100 instead of 2,800-3,900/s, and 6,800-7,000 instead of 6,800-7,200/s without stragglers.

The simulator does not scale the relay allowance, and its hot witnesses are smaller than real ones. At 350 bytes a transfer, `max_chunk_bytes` limits the
two-block cycle to 6,000/s (calculated). Neither limit was changed, and the rule has not run on the reference network.

## The lead

A lead that each node integrated from its own proposal times gave a healthy p99 of 1.95-2.04 s, against 1.86-1.90 s before. The exchange of
batches makes every shard wait for the shortest lead, while transfers miss their chunk by the longest. A lead that is equal everywhere costs
nothing: 150 and 250 ms both gave 1.84-1.85 s. So it is a constant, and only finalized blocks raise it.

An early proposal first cut the lead even when its block held late chunks, which kept shards in the two-block cycle. A hot shard first
took the whole lead, which added 500 ms to its latency on a local network.

## Who is silent

Reports from producers are gone, so the hint for a committee's length comes from the bitmaps of certificates. Four misses in a row marked
distant validators as silent in a healthy network: prefixes had about 80 seats instead of 69, the healthy credit p99 was 2.22 instead of 2.00 s, and
an offered 75,000/s gave 43,500 instead of 54,100/s. It now takes 15 misses. Stopped validators are found sooner, by acknowledgements and pings.

Growth after 1.5 times the majority's latency added load to an overloaded network, and 2.2 times cost 2,300/s in a region loss. It now waits
up to 2.5 times, but only while endorsements keep arriving.

## In step or staggered

Late shards that build at the same heights can keep their same-block credits. Staggered ones use the network evenly. Both were forced, by
letting a shard with two late chunks in a row build only at heights of one parity.

| | Region loss, rate and credit p99 | Stragglers, credit p99 | Offered 75,000/s |
|---|---|---|---|
| **Neither forced** | 21,300-23,500/s, 9.9-10.8 s | 6.4-6.7 s | 67,500-69,500/s |
| In step | 19,100-21,700/s, 11.1-13.2 s | 6.9-7.2 s | 60,500-67,600/s |
| Staggered | 20,100-21,700/s, 10.8-13.0 s | 7.5-7.8 s | 63,200-67,400/s |

Each forced change of phase costs a block, and chunks that are two blocks late or in time change phase again. Neither is in the product.

## Waiting for offers

| A late shard | Region loss: debit p50, credit p50, same block | Stragglers: credit p99 |
|---|---|---|
| Waits until 180 ms into the height | 2.96-3.05 s, 3.5-4.3 s, 30-67% | 6.6-6.7 s |
| Waits up to 300 ms less, as its lead allows | 2.96-3.15 s, 3.4-4.0 s, 46-68% | 6.2-6.7 s |
| Takes no offers | 2.73-3.00 s, 4.4-4.7 s, 6-9% | 6.1-6.2 s |

The simulator has 13 shards. With 64, some offer is nearly always missing: on the reference network the median chunk was complete only at the
cutoff under every fault, and a third of the credited chunks fell back. There, a cutoff at the height's start gained 14% without a region, in one run with other
settings changed. A late shard therefore waits only during its lead. A timely shard among late ones takes no offers, which lowered the credit p99 at
45,000/s from 4.7-5.0 to 4.6 s, and after a power loss with 336 validators from 5.2-5.8 to 5.1-5.3 s.

## The backup producer

A backup that starts when the producer has missed its send time is late itself, and so no better than the next height's producer. It must decide
from a ping in the previous height. A faulty backup would win every race with an empty chunk, since it need not wait for offers. Members cannot prevent
that, because a long prefix has a quorum without the producer's recipients. The proposer can: it has the producer's acknowledgement.

A block can now hold another chunk than the one whose root the producer signed, so a different root no longer proves equivocation. It counts like an omission.

## Left open

- One late source makes all its destinations fall back. On the reference network a burst of lost packets at one producer, in 1 of 42 blocks, raised the healthy credit p99 from 1.8 to 2.7 s.
- Relays give a backup its own half allowance. A shared one would let a faulty backup starve an honest producer.

## A budget that grew without a test

`throttled_shard_that_is_offered_more_credits…` failed on seed 1, with 34.8 instead of 35% of its link. Two replicas alternated. One built 45 kB, which took 390 of the allowed 420 ms. The other counted that chunk
as its own larger, unused budget, and raised that by 8% at each block, until its chunk of 66 kB missed its block. That recurred every six blocks. A small chunk that needs over half of the allowed time now raises
a budget only by its own size. The change affects only chunks below 1/32 of the maximum, and the test is unchanged.

A model that had not written that change read it, and found no fault. Two effects are not measured. While the ratio stays from 1 to 2, an unused budget above 1/32 of the maximum still falls to that share,
and one that losses have lowered to 1/256 stays there until the chunks grow. A step in load then needs about five more blocks at a ratio of 1.5.
