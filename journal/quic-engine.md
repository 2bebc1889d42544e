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
