# A validator's memory

## Problem

The target is 1 GB with 3.1 million accounts and an hour of payment ids. On the reference network, the largest process of the median machine had 780 MB at 100,000/s and 870 MB under overload. One of 100 machines had 1,285 MB,
and the next 1,004. The test of API abuse compared a node of 31,000 accounts with the whole 1 GB, and only after the fact.

## Where it goes

By heaptrack, on four local validators with two shards and a development build:

| Replica | Accounts and trie | Other live bytes at the peak | Resident |
|---|---|---|---|
| 3.1 million accounts, 1,560/s for 90 s, 16 workers | 525 MB | 60 MB | 865 MB |
| 1 million accounts, 25,000/s offered to its shard for 40 s, 4 workers | 168 MB | 260 MB: about 130 of mempool and copies, 50 of payment records | 770 MB |

Free memory in glibc's arenas is thus as large as everything but the state. Four or eight arenas halve the pages that a steady load touches, but let a preempted thread block the event loop.

| Option | Verdict |
|---|---|
| Check for a trim every 2 s instead of 20, from 50% instead of 60% above the baseline | Built. A trim that leaves the limit exceeded still waits 20 s |
| Drop the trie's leaf hashes, 100 MB | Not built. Each proved leaf would cost two more hashes on the path of a chunk, and one large account would slow every proof of its neighbor |
| One limit for the copies of all replicas | Not built. Eleven faulty replicas can still add 35 MB each. The reference network's pools had at most 52,000 transactions and copies |

## A cap by the kernel

The abuse test now sets `RLIMIT_DATA` to 1 GB, less 168 bytes for each account that the test's shard lacks, plus the mapped pages that the idle node has not touched. It has a further case with 4 MiB batches of payments
with 16 signers. Its first run killed the node: each unread shard stream held a page of 4,096 events outside any byte limit. With those pages counted as responses, the case peaks at 300 instead of 561 MB.
The other cases peak at 69 to 292 MB. Each figure is one run. The cap does not add the memory of a peak load or of 800 connections, about 250 MB, and no test caps the input of faulty peers.

That first fix was not enough: on a busy machine the node died again, and also after streams reserved their memory before the copy, and took pages of 256 events while a quarter of it is leased.
The failed allocations had the size of a chunk: every stream that missed the cache built the same page at once. Sixteen may now do so, and the others find it cached: 211 to 231 MB in four runs.

## One replica with payment ids

Eight validators with two shards of 3.1 million accounts, blocks of 500 ms and a retention of 32 blocks, in a release build on 32 idle cores. One run. The ids came from 4,000 accounts, and the fill reached only
4.0 of the 5.6 million of an hour.

| Phase | Peak resident MB |
|---|---|
| Idle | 568 |
| The fill: 30,000/s offered to the shard for 187 s, and 21,000/s executed | 1,408 |
| A restart with 4.0 million ids, ready after 7 s | 698 |
| 1,560 transfers a block and shard for 200 blocks, to 4.3 million ids | **780** |
| 60,000/s offered to each shard for 15 s | 1,239 |

The missing 1.3 million ids would add about 40 MB, and 800 connections 45 MB (calculated). The target thus holds at the peak load. **It does not hold under an overload of 20 to 40 times that,** also with the more frequent trims.

The same replica then lost its disk at height 650. It had the head after 0.1 s, the shard's snapshot after 15 s, and voted after 19 s. It was alone on loopback, whereas eight validators share a machine of the reference network.
