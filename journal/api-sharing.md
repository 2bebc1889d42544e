# Sharing the API between clients

Every limit of the API was one first-come semaphore. 16 sockets that declared a 4 MiB body, or 4,100 long polls,
refused everyone else, and an unread response held its memory without any limit.

## Options

| Option | Result |
|---|---|
| A fixed cap for each address | Not built. By default every client has the loopback address, and one load machine needs the whole node |
| Refuse at the limit, with shorter timeouts | Not built. A client that reconnects at once wins nearly every freed slot |
| Evict the least recently active connection | Not built. A flood of new sockets evicts honest long polls, and preferring idle sockets makes new connections evict each other |
| **Evict from the largest class of the largest client** | Needs no ranking of activities: whatever floods is the largest class |

The limit on concurrent requests went away, because an HTTP/1.1 connection has at most one. Two programs with
one address, one route and one request size remain indistinguishable, and evict each other alike.

A batch of 4,096 invalid signatures costs the API threads many polls of several milliseconds. A connection whose polls
exceed 1 ms of CPU time therefore waits in a queue of its own. Its gain was not measured separately.

## Allocator

With every pool bounded, 200 unread downloads still took a validator to 1,107 MB. The guess was the
128 MiB of responses, but 820 MB were resident before any download, from the 50,000 transfers/s that build the
chunks. glibc keeps freed buffers in each thread's arena. One run each, several at a time:

| mmap and trim thresholds | Peak MB | System seconds of the abused validator |
|---|---|---|
| 16 and 32 MiB | 1,101 | 9.9 |
| The same with `malloc_trim` each second | 825 | 12.5 |
| The same with 4 arenas (and 4 workers: 1,086 MB alone) | 611 | not measured |
| **4 and 8 MiB** | 687 | 11.8 |
| 2 and 4 MiB | 617 | 12.4 |
| 1 and 2 MiB | 548 | 13.8 |

Fewer arenas would let a preempted API thread hold a lock that the event loop needs. At 4 MiB, witnesses below
the default maximum still reuse their buffers.

## Queues

Queues first alternated only between clients and their connections. A snapshot download then waited behind 200
chunk downloads from the same address, and timed out once in 4 of those 5 runs. Alternating between routes ended that.

## Before and after

`basalt-faults abuse` on a 32-core machine with a load average of 10 to 48. The honest client's credit p99 is 2.0 to
2.4 s without abuse. [The last section](#abuse-of-later-builds) has the figures after the change; these are of version 1, one run each.

| Case | Peak MB | Credit p99 | Failed of 4,100 |
|---|---|---|---|
| Declared bodies | 162 | 2.02 s | 1,999 |
| Long polls | 231 | 2.01 s | 1,209 |
| Idle sockets | 195 | 4.06 s | 0 |
| Idle sockets with 4,096 descriptors | 199 | 2.74 s | 0 |
| Large JSON | 630 | 18.99 s | 1,858 |
| Declines | 220 | 3.00 s | 2,949 |
| Invalid signatures | 431 | 3.45 s | 320 |

The two socket cases did not make version 1 fail within 20 s. Its listen backlog of 128 probably slowed the flood.

## Abuse of release 0.2.0

```sh
basalt-faults abuse --binary target/release/basalt --dir abuse    # about 7 minutes, on Linux
```

Each case starts 8 validators with 2 shards of 625,000 accounts, here on a busy 32-core virtual machine. One client
abuses a validator for 20 s. From the same address, an honest client sends it 200 transfers/s and reads health, metrics,
an account, events and a snapshot part, without retries. Its credit p99 without abuse is 1.03 to 1.25 s.
None of its requests fails.

| Abuse | Peak MB | Honest credit p99 |
|---|---|---|
| 200 unread downloads of a chunk with 56,000 transactions | 709 | 1.15 s |
| 256 unread event streams | 683 | 1.31 s |
| 16 declared bodies of 4 MiB | 165 | 1.06 s |
| 4,100 long polls | 239 | 1.08 s |
| 8,200 idle sockets | 266 | 1.06 s |
| The same with 4,096 file descriptors | 198 | 1.04 s |
| 16 connections that send 4 MiB of nested JSON | 211 | 1.03 s |
| 1,600 declines/s from 800 accounts with 1,020 nonce ranges | 690 | 1.63 s |
| 10,000 declines/s from 1,000 accounts | 384 | 1.54 s |
| Full batches of invalid signatures on 48 connections | 440 | 1.05 s |

The three peaks above 600 MB include the 50,000 transfers/s that prepare those cases.

## Abuse of later builds

`basalt-faults abuse --binary basalt --dir abuse` runs [ten kinds of API abuse](#abuse-of-release-020) against
one validator, beside an honest client that sends 4,100 requests without retries. These figures are from a release build of commit 3a3230f on 30 otherwise
idle cores. No honest request failed, and the credit p99 before the abuse was 1.03 to 1.08 s.

| Abuse | Peak MB | Credit p99 under abuse |
|---|---|---|
| Declared bodies, long polls, idle sockets (two cases), large JSON | 271 | 1.03 to 1.05 s |
| Unread downloads, unread streams | 700 | 1.03 s |
| 10,000 declines/s | 328 | 1.14 s |
| Declines of accounts with many nonce ranges | 740 | 1.27 s |
| Invalid signatures | 454 | 1.38 s |

On a machine that other work saturated, commit b9165b6 **failed** three cases, in two runs each. The p99 was 3.2 to 6.1 s with unread downloads or streams. With 10,000 declines/s
it was 2.85 and 15.07 s, and 6 and 55 honest requests failed: reads timed out, or transfers were still pending after 10 s. A flood that takes the validators'
spare CPU time makes chunks [late](../docs/late-inclusion.md), which delays honest debits and credits although they rank first in a chunk.
