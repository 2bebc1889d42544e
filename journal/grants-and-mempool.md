# Grants, nonces and the mempool

## Grants

The credits of height `h` still occupy the inbox when the grants of `h + 1` are computed. The first
three options were rejected by arithmetic and not built.

| Option | Flooded destination, credits per height | Other traffic |
|---|---|---|
| Grant all free space | 8,192, 0, 8,192, 0 | Most headroom |
| Grant at most 4,096 | 4,096 | 65 per pair at 64 shards, including headroom |
| At most 4,096, half equally and half by demand | 4,096, but about 2,100 if few sources flood | The equal half is mostly unused |
| **Max-min on demands up to 4,096, headroom up to 6,144 for satisfied sources** | 6,144, 2,048, then 4,096 | 97 per pair |

In the header-level simulation (`crates/basalt-runtime/tests/runtime/grants.rs`, 20 heights), no
credit waits at a uniform 100,000/s over 64 shards or 30,000/s over 16. With one source at 7,500/s,
none waits after the first height. A source with 15 credits is not delayed while 62 others flood.

## Nonces

A gap keeps the height at which any higher nonce was first used, also when a later nonce splits it.
These heights never decrease along the list, so the closed gaps are a prefix. One mistaken nonce near
2^64 would then lock an account for ever, so nonces from 2^63 may skip fewer than 2^20 others.

The limit of 1,024 ranges is reachable: a sender of 6,250/s that abandons every transfer to one
stalled shard of 64 fills it in about 10 s. Such a sender must reuse those nonces.

## Mempool

A single byte limit would let one sender's burst refuse everyone. Admission instead counts only the
round-robin rounds before the new transaction. The first version also counted transfers without a
grant, and a test showed that 500 of them for one congested shard caused the refusal of a transfer to
another. Their share is now excluded.

Under overload, new senders would fill the first round at every height and starve an accepted burst,
so transactions that have waited for 3 blocks may use an eighth of the budget first. The pool's speed
was not measured.

## Fairness by bytes and by age

Round-robin by transactions gave a sender with 1,020 nonce ranges many times the bytes of another. Declines took
grants. Refused transfers competed anew at each retry, so some waited until an overload ended.

| Option for refused transfers | Result |
|---|---|
| Order by the creation time of the payment id | Not built: a client can backdate it |
| Accept everything into a deep queue | Not built: each waiting transfer costs a signature check and memory on every replica |
| Reserve capacity for each refusal | Not built: forged transactions would reserve it too |
| Forward each transaction's age | Not built: a faulty replica would always be oldest |
| **Remember the height of the first refusal, and advance a cutoff as the backlog drains** | Reserves nothing and needs no message |

`no_wait_exceeds_twice_that_of_a_fifo_queue_at_twice_the_capacity` retries the newest refusal first. The worst ratio
of a transfer's wait to its wait in a FIFO queue:

| Limit | 1 replica | 4 replicas |
|---|---|---|
| Bytes, open up to 2 heights | 2.00 | 2.50 |
| **Bytes, open up to 3 heights** | 1.67 | 2.00 |
| **Grants** | 1.20 | 2.00 |

With 2 heights, the first refused transfers were overtaken while the FIFO wait was still 2 blocks.

On 8 real validators with `protocol.max_chunk_bytes = 300000`, 2,400 uniform transfers/s for 20 s are 2.9 times the
capacity, and a FIFO queue's longest wait is about 39 s. The credit p99 fell from 56.3 to 38.1 s and the maximum from
58.1 to 39.2 s. The median rose from 19.4 to 20.8 s (one run each).

The first version let expected declines bypass the destination limit. A simulated ring of saturated shards then did not
drain in 30 s. They now have a limit of their own.

To ban a forwarder safely, the receiver must know which key it used. A short key prefix can be matched by a rotation,
and a faulty replica can lie about a digest of all keys, so each forwarded transaction carries its 32-byte key.

20,000 skewed transfers/s on 2 shards exceed their grants. Version 1 had a credit p99 of 5.54, 5.80 and 5.66 s and a
maximum of 18.1 to 18.2 s. Alternating with it, this policy had 5.06 and 5.37 s, and at most 7.0 s. Its third run did not start.
