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
