# Deadlines, batches and events in the Python SDK

## One deadline for each call

**Problem.** httpx applies its timeout to each read, so a node that sent a byte every 3 s blocked every thread. The
client also returned to a paused node, so 6 of 8 reads took 5 s, and it expanded a 2 kB compressed reply to 2 GiB.

| Option | Assessment |
|---|---|
| Check the clock between parts of the body | Not built: slow headers, TLS handshakes and name look-ups stay unbounded |
| One thread for each request, abandoned at the deadline | Not built: a slow node keeps those threads and their sockets |
| A socket wrapper that shortens each timeout | Not built: it depends on httpx's internals, and cannot ask a second node meanwhile |
| Coroutines on one background thread, behind the same synchronous calls | Built. Cancellation closes the socket, and the failover rules are those of the Rust `NodePool` |

A forked child gets a new thread and new connections. It keeps the parent's objects alive, because finalizing them
would remove the parent's sockets from the epoll set that both processes share.

## Batches

Opening 50,000 accounts took 204 s, because only transfers could share a proof, by way of their decoded chunk. A
look-up of payment ids has one multiproof for each chunk, for every operation, so the chunk decoder is gone.
Signing, opening and proving 50,000 accounts now took 12.8, 7.8 and 8.1 s, with about 7 s of CPU in the client. That was a
release `localnet` of 8 validators and 2 shards, on 32 cores at a load average near 48.

Checking that a new key is a curve point needs a modular exponentiation, which costs more than the signature. The
client therefore checks a key only after a node has called the transaction invalid.

## Events

| Position of a consumer | Assessment |
|---|---|
| One cursor for each shard | Not built. Shards never wait for each other, but a credit can arrive blocks before its debit, and the application stores 64 values |
| One height | Built. The slowest stream sets the pace. A stalled shard's stream still advances, because it has no events |

A stream's height is checked against a commit. Otherwise one node could move a stored position past future blocks.

## The payout example

It shares its row ids with `basalt payout` instead of refusing to run beside it, because neither program can detect the
other before a payment is final. A test pays the same references with both and compares the ids.
