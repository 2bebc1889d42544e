# One engine for all QUIC connections

With the `quinn` crate, each of 800 connections had two tasks, a send buffer and a timer that fired every second, and a
write held at most 10 packets. One task now drives `quinn-proto` directly. It writes up to 44 packets per system call,
asks for one acknowledgement per 32 packets, and rounds all timers to 10 ms. It also decides where packets end, which
`repair-packets.md` needs, and it runs on a virtual clock in tests.

CPU time of one node per sent and received message, from `fanout --peer-count 300` on a loopback interface of a busy
32-core machine. QUIC has an MTU of 1500. Each cell lists three alternated runs, in µs.

| | 200 B | 32 kB | 100 kB |
|---|---|---|---|
| `quinn` | 28, 27, 33 | 179, 229, 238 | 592, 609, 777 |
| Engine | 33, 31, 39 | 124, 150, 195 | 296, 332, 459 |
| Engine with 10 packets per write | 33, 31, 45 | 189, 192, 232 | 455, 431, 576 |
| Engine that acknowledges every second packet | 32, 38, 41 | 175, 162, 225 | 353, 354, 484 |
| TCP before | 16, 16, 15 | 46, 47, 40 | 162, 152, 131 |
| TCP after | 17, 18, 18 | 48, 45, 41 | 139, 143, 135 |

Small messages were slower until connections were looked up without SipHash: then 21 and 35 µs against 23 and 36 µs.
Over TCP they cost 1 to 3 µs more in five of six pairs of runs, which is unexplained. The timers were not measured alone.

On the half network of `congestion.md`, a validator went from 124 to 113 ms of CPU per second while it sent 19% more
packets, mostly for repair. That is less than hoped. A profile of the engine is flat apart from the kernel's wake-ups,
which take about a third of the network threads' time. One such thread instead of two saved 3 ms/s in one run.

After partitions of 3, 8 and 13 s, 200 observers all answered again within 0.2, 1.9 and 0.8 s.

## The cost of sparse traffic

On a busy 32-core virtual machine, an echo of 200 bytes cost 42 µs in a batch, and 500 to 540 µs alone (`fanout sparse`).
Alone, it takes 3.5 wake-ups. So the limit of an idle validator is its wake-ups, not its work per packet. A full packet
cost about 4 µs with repair, of which AES took a tenth and allocation a twentieth, against 20 µs in the reference
network's tunnel. The profile is otherwise flat, so the copies and allocations were left alone.

CPU times varied by 20% between equal runs, which hid every change below. The figures are therefore counts.

| Change, alone | Effect | Kept |
|---|---|---|
| The socket is registered for writing only while it is full | 938 instead of 1,254 `epoll_wait` calls for 200 echoes | Yes |
| Timers are replaced instead of reset, here and in the event loop. tokio keeps a postponed deadline and wakes at it | With the first change, 102 instead of 150 wake-ups without effect, of 643, in three idle validators | Yes |
| Keepalives after 25 s instead of 15 s | By calculation for 70 random peers a second, 8 instead of 25 packets a second | Yes |
| One acknowledgement per 45 packets instead of 32 | By calculation, one instead of two for a part that arrives in pieces | Yes |
| Timers rounded to 25 ms instead of 10 ms | 3.44 instead of 3.50 wake-ups per echo, and slower retransmissions | No |
| Acknowledgements wait 25 ms instead of 10 ms | Simulated, 0.96 to 0.98 instead of 0.98 per sparse message | No |
| They wait 100 ms | 13% fewer packets among 24 validators, where replies are far likelier than among 800 | No |

Each sparse message therefore still costs two packets. Only fewer messages can reduce that.

## Packets and wake-ups under load

On the reference network at peak with 0.5% loss, a validator sent 1,312 packets a second. By calculation, 1,175 carried payload, 33 repair data and about 100 only acknowledgements
or keepalives. Under overload the payload's share is over 90%. So the transport has few packets left to save; the witness bytes decide their number.

On such machines no symbol has more than 6% of the network thread's time. Wake-ups and interrupts take about 13%, `malloc` and `free` 8%, BLS arithmetic for the event loop 6%, copies 5% and AES 4%.

These runs had real validators in network namespaces, joined by TUN devices and a forwarding process, on 6 cores of an overloaded machine. Both variants ran in one network, and then
again with their hosts exchanged. Figures are per validator and second.

| Change, alone | Effect | Kept |
|---|---|---|
| An acknowledgement leaves after the event loop's turn instead of after 10 to 20 ms, once its message is complete | 48 idle validators: 54 and 49 wake-ups instead of 65 and 54, and 14.0 and 13.2 ms instead of 15.0 and 13.4. But 55 and 49 packets instead of 52 and 42, because fewer replies carry one, which should be rarer among 800 | Yes, extended to pings |
| Keepalive timers are rounded to 1.5 s | Simulated, 20 pings leave in at most 2 batches instead of 20. Not measured on real nodes | Yes |
| While packets arrive within 1 ms, the socket leaves `epoll` and is read on a timer | 16 validators at 3,000/s: 117 instead of 150 reads, but 35 more `epoll_ctl` calls and 40 more wake-up writes. 42 and 41 ms instead of 39 and 48 | No |

The guess behind the last one, a wake-up for each packet from a tunnel, was wrong: a read already returns about 7 packets.

A longer keepalive interval would save more, but a validator behind a NAT would silently lose its connections. Writing one symbol at a time makes quinn search its send buffer linearly, which
took 15,000 instructions a packet with 1 MB in flight to another region. That code is 0.6% of the real profile, and was left alone.

## A falling MTU under load

16 validators on eight hosts carried 3,000 transfers/s while the MTU of all interfaces fell from 1500 to 1380, and in a second run that of every other one. No chunk was late or omitted, no round
was skipped, and the certificates of the next block were as early as usual. The credit p99 was 1.62 and 1.83 s. A TUN device applies its MTU only to what it sends, so no packet was dropped on arrival.

A timed process test (commit 3af3fa1) repeated that with 8 validators at 500 transfers/s in a network namespace. From 5 to 15 s after the fall, nine runs on a
busy machine had 10 or 11 blocks and 90 to 100% of their chunks. With `EMSGSIZE` ignored, three runs had 0, 1 and 0 blocks, and failed.
Those limits would fail on a slow machine, so `every_transfer_is_credited_after_the_mtu_falls` requires only that the fall is detected and that every transfer is credited.

A connection whose path is narrower than its route searches again every 300 s instead of 30 s, so it regains a restored MTU later, and its test allows 320 s instead of 50.
On a simulated idle path of 1,420 bytes, each end sends 86 instead of 367 packets in 20 minutes. With 800 peers that is 57 instead of 245 a second. The coarser step saves no packet
there; its purpose is that one probe confirms an MTU of 1500.

A second reader [restored the limit of 50 s](test-limits.md#a-further-reading), with a search every 20 s.

## Tests beside child processes

Two tests failed only while another test spawned a process. Until its `exec`, the child holds a copy of every socket, so a closed connection stays open and a probed port stays in use. This was
inferred from which tests ran at the same time. Both now wait, and 48 runs of the socket tests, eight at a time on six cores, passed.
