# Peer transport

This file covers TCP. `quic.md` compares it with QUIC.

Each of 800 processes has 799 connections and half a core. Figures come from
`cargo run --release -p basalt-network --example fanout`: one node on one thread and 799 echoing
observers in another process, over loopback on a 32-core virtual machine that ran other builds.

## Reading and writing

The rustls stream adapter reads at most 4 kB per call, so by its source a 32 kB part costs at least
8 system calls. Connections instead read up to 128 kB into one buffer per thread and feed rustls from
it. `strace -c` counted 49,538 writes and 50,337 reads for 47,940 echoed messages of 200 B to 100 kB
and 799 handshakes: one write and one read per message.

The kernel takes 63% of the CPU time, AES-GCM 10% and `memmove` 7%. A record layer of our own would
remove only part of the last figure, so it was not built.

rustls keeps a 16 kB record buffer until the next read begins. A read from an always-blocked reader
now releases it. Three runs each, not alternated, so the times differ partly by machine load:

| Message | CPU per send and receive, before | After | Resident KiB per connection, before | After |
|---|---|---|---|---|
| 200 B | 20-24 us | 16-22 us | 13 | 13 |
| 32 kB | 42-53 us | 41-46 us | 36-37 | 24-25 |
| 100 kB | 172-180 us | 105-124 us | 37 | 28-34 |

Memory includes what the allocator retains from bursts, and excludes kernel buffers. Accepting a
connection costs 0.2-0.4 ms.

## Failure detection

A heartbeat each second would be 640,000 packets a second. The kernel does the work instead:
`TCP_USER_TIMEOUT` of 4 s and keepalive after 15 idle seconds. Whichever end has data notices first
and dials.

That failed for observers. After a 6 s partition the validator had dropped its connections and could
not dial, and the idle observers noticed nothing: no traffic 8 s after the partition ended. Observers
now probe after 2 idle seconds. Time until all 799 peers answered, with a router in a network
namespace that discards packets, one run each:

| Partition | 1 s | 3 s | 4.5 s | 6 s | 12 s | 25 s |
|---|---|---|---|---|---|---|
| Keepalive 15 s | 0.68 | 0.42 | | over 8 | 0.98 | 1.07 |
| Keepalive 2 s | 0.70 | 0.34 | 0.92 | 1.12 | 0.89 | 1.10 |

Both validators of a pair dial, so a restart does not wait for any backoff. A killed validator was
connected to its 63 peers 0.4 s after its process started.

Not measured: partitions between two validators, and anything with link delay, because this kernel
has no `netem`. A reconnection takes three round trips. BBR, the 32 kB `TCP_NOTSENT_LOWAT` and the
write sizes are therefore untuned.

## Simultaneous TCP dials

Two of three runs of the workspace's tests lost a message right after two nodes had connected over TCP. One such test alone passed 2,000 runs, but
12 concurrent runs of the whole crate left several tests waiting each time.

| Attempt | Result in 12 concurrent runs |
|---|---|
| Skip the tests that spawn processes, whose children could hold an abandoned socket open | Three tests still hung, so that guess was wrong or incomplete |
| Shut an abandoned dial down explicitly (not kept) | None hung, in one trial. It does not order the close before the other connection's confirmation |
| **Give outbound TCP sessions the 1 s replacement delay of QUIC** | None hung, in two trials |

The inferred cause is that the close of the abandoned connection arrives after the confirmation of the other, so it still looks open and replaces
the working one. No trace confirmed that. `accepts_peer_while_idle_sockets_fill_handshake_limit` fails in 2 to 6 of 12 concurrent runs, with or without the delay.
