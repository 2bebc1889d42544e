# QUIC against TCP

`congestion.md` and `quic-engine.md` describe what has since replaced the controller and the tasks below.

With an MTU of 1500 the quarter network finalized only 4,800 to 5,100 of 6,250 transfers a second
(`distribution.md`). The suspects were slow start after idle and the planner's pacing.

"Small" is 96 validators and 8 shards on 12 machines at 3,125/s, with the MTU set on the route. "Quarter" is
200 validators and 16 shards on 25 machines at 6,250/s, with the MTU set on the interface. Machines have four
cores, in four regions with round trips of 60 to 160 ms. Traffic passes through tunnels that use those cores
and carried 300 to 1,300 Mbit/s per machine. Each row is one run of 15 to 40 s that starts 13 s after a
restart of all nodes. With 150 to 700 chunks per run, a certificate p99 is close to the maximum. CPU is per
validator process, and memory is the largest resident size. A dash means that over 1% of the transfers were
unfinished 5 to 8 s after the load ended.

## The cause

| Small, MTU 1500 | Certificate p50 / p99, ms | Credit p99, s | Included |
|---|---|---|---|
| TCP, BBR | 355 / 580 | 2.93 | 99.5% |
| TCP, BBR, the planner never paces | 330 / 595 | 5.84 | 97.4% |
| TCP, CUBIC | 425 / 595 | 6.25 | 99.0% |
| TCP, CUBIC, the planner never paces | 425 / 580 | 6.99 | 98.1% |
| The same with 13 kB parts | 405 / 545 | 2.90 | 99.5% |
| QUIC with quinn's own CUBIC | 370 / 556 | - | 98.7% |
| QUIC, bursts exempt from the window | 240 / 505 | 2.69 | 100% |

The planner was a wrong guess: without its pacing the runs were no better. The cause is congestion control
on connections that carry about one part a second. `ss -ti` on 6,700 wide-area sockets showed a median CUBIC
window of 20 to 30 segments, and at least a tenth at the initial 10, while a 40 kB part has 28. A member
waits for the slowest of its parts. BBR kept 57 segments, but paced at a median of 5 Mbit/s, or 64 ms a part.
Only a sysctl or a route attribute changes TCP's restart and initial windows.

QUIC by itself gains nothing. It helps because the controller is ours: the first 256 kB after an empty
backlog leave at once, and CUBIC governs the rest.

## Pacing the node instead of the connection

The remaining tail was loss at the sender. Eight validators overflowed their machine's interface queue of
2,000 packets: the worst machines dropped 2% of what they sent. One pacer per node now sends witness parts
at a multiple (the gain) of the node's average rate, which needs no knowledge of the link.

| Small, MTU 1500, QUIC | Certificate p50 / p99, ms | Pulled parts |
|---|---|---|
| No pacer | 240 / 505 | 353 |
| Gain 8 | 285 / 435 | 213 |
| Gain 16 | 250 / 365 | 22 |
| Gain 16, one acknowledgement per 30 packets (no CPU saved; dropped) | 235 / 360 | 9 |
| Gain 16, near peers do not wait, twice the minimum rate (kept) | 225 / 345 | 18 |
| The same with gain 28 | 205 / 280 | 92 |

Gain 28 lost on the quarter network: 0.7% of packets lost instead of 0.2%, and a p99 of 500 ms instead of 415.

## Under loss

Each cell is QUIC, then TCP with BBR. The 10% loss applies to what those machines send.

| Small | Certificate p50 / p99, ms | Credit p99, s | Included, % | CPU, ms/s | Memory, MB |
|---|---|---|---|---|---|
| MTU 1500 | 225 / 345, 355 / 580 | 2.60, 2.93 | 100, 99.5 | 95, 85 | 178, 167 |
| MTU 1500, 1% between regions | 325 / 425, 415 / 590 | 2.72, - | 100, 97.5 | 94, 81 | 177, 181 |
| MTU 1500, 10% on 2 of 12 machines | 260 / 515, 380 / 575 | 2.76, - | 100, 95.2 | 102, 76 | 178, 188 |
| MTU 60,000 | 180 / 230, 175 / 230 | 2.50, 2.50 | 100, 100 | 82, 66 | 183, 169 |
| MTU 60,000, 1% between regions | 170 / 240, 180 / 260 | 2.54, 2.53 | 100, 100 | 84, 66 | 183, 176 |
| MTU 60,000, 10% on 2 of 12 machines | 190 / 325, 180 / 290 | 2.62, 6.53 | 100, 100 | 91, 70 | 182, 176 |

With loss at MTU 1500, TCP finalized 2,656/s and 1,486/s. Its 6.53 s came with punctual certificates and a
shard backlog, and is unexplained. At MTU 1500 whole machines were less busy with QUIC although the processes
used more: TCP cost twice the soft interrupt time. At 11,000/s with large packets QUIC lost, with a median
certificate of 390 against 300 ms and 155 against 122 ms/s of CPU. The tail of that TCP run was discarded, as
was an earlier run, because the script lowered the MTU while transfers were still draining.

| Quarter, MTU 1500, cf7b587 | Certificate p50 / p99, ms | Credit p99, s | Included, % | CPU, ms/s | Memory, MB |
|---|---|---|---|---|---|
| First alternated pair | 245 / 415, 265 / 570 | 2.68, 3.55 | 100, 99.1 | 97, 84 | 182, 173 |
| Second pair | 250 / 365, 260 / 560 | 2.68, 4.05 | 100, 98.0 | 104, 89 | 179, 182 |
| Third pair | 275 / 435, 290 / 565 | 2.70, 3.72 | 100, 99.0 | 105, 88 | 182, 179 |
| 10% on 5 of 25 machines | 295 / 505, 310 / 570 | 2.94, - | 99.9, 97.5 | 113, 86 | 198, 194 |
| 200 Mbit/s per machine, 1,560/s | 195 / 530, 220 / 575 | 3.61, 7.70 | 99.2, 98.1 | 77, 56 | 201, 184 |

This commit also sends slow chunks before their height starts, which hides part of TCP's delay. At 200 Mbit/s
QUIC lost 4.4% of its packets, because the pacer does not react to loss. A gain that falls with loss is untried.

| Quarter, MTU 1500, QUIC | Certificate p50 / p99, ms | Credit p99, s | Witness kB/s per validator |
|---|---|---|---|
| Socket buffers of 208 kB, as older kernels allow: 2.2% of packets lost | 250 / 435 | 2.72 | 1,269 |
| 10% spare parts | 240 / 315 | 2.60 | 1,321 |
| 12 kB parts, 25% spares | 275 / 320 | 2.63 | 1,479 |
| 12,500/s | 290 / 535 | 3.01 | 2,005 |
| 12,500/s, 12 kB parts, 25% spares | 355 / 460 | 2.80 | 2,655 |

The defaults send 1,150 kB/s. On the small network with 1% loss, 12 kB parts with 25% spares gave 245 / 320 ms.

## Faults

One 70 s run on the quarter network cut a machine's power for 10 s, then isolated a region's validators for
12 s. Two sampled validators dropped the silent peers after 4 to 10 s, since detection starts with the next
message. Both had all 199 peers within 2 s of the end of the partition. Every transfer finished (credit p99
8.7 s), and the history check and the audit passed.

The process tests run on loopback and therefore over TCP. With QUIC forced, 35 of 36 passed. The promise test
connected no nodes, because its link proxies forward only TCP.

## Decision

Neither wins everywhere, so the default is `auto`: QUIC, except on routes with an MTU of at least 16,000.
That threshold is reasoned, and jumbo frames were not measured. Nor were snapshot transfers between regions.

One 120 s run of 776e73b had 800 validators over QUIC, with an MTU of 1500 on the routes. It finalized all 25,000/s
with 99.87% of chunks and a credit p99 of 3.10 s, or 2.90 s without the first 35 s: after a start of all nodes the network
took about 75 s to settle. A validator used 151 ms/s of CPU, against 101 over TCP with large packets, and at most 371 MB.

A failed QUIC dial does not fall back to TCP. A paused process answers no QUIC packet while its kernel accepts
TCP, so a pause would leave its connections on the slower transport for good.

Two races needed handling. A QUIC handshake completes in a background task, so the dialer sends an empty stream
as its commitment. And when both ends dialed at once, the abandoned connection could replace the chosen one and
lose messages, so an outbound connection is not replaced in its first second.
