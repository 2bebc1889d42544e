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
