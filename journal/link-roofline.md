# What ordinary links can carry

Before redesigning the distribution we measured the machines without Basalt. `bare_sender` (an example of
`basalt-network`) sends plain UDP to random peers and reads the CPU time of the whole machine, tunnels included.
Eight 4-core machines in two regions, 110 ms apart, with an MTU of 1500, each sent to three local peers and one remote
peer. Each row is one run of 3 s; the range is over the machines.

| Offered MB/s per machine | Spread over | Packets per write | Received | CPU ms per MB sent and received |
|---|---|---|---|---|
| 10 | the whole second | 10 | all | 25 to 41 |
| 30 | the whole second | 10 | all | 16 to 24 |
| 30 | the whole second | 1 | all | 26 to 36 |
| 30 | the whole second | 40 | all | 13 to 20 |
| 30 | 250 ms | 10 | all | 13 to 18 |
| 10 | 50 ms | 10 | all | 14 to 21 |
| 100 | the whole second | 10 | all | 11 to 17 |
| 160 | the whole second | 10 | 150 to 156 | 11 to 14 |
| 1, in 100-byte packets | the whole second | 1 | all | 620 to 950 |

- A machine carries about 150 MB/s each way, five times what 75,000 transfers/s need. Bandwidth is not the limit; CPU is.
- A full packet in a burst costs about 20 µs, or 14 ms per MB. With large packets, TCP and TLS cost 1.3 ms per MB.
- An isolated small packet costs 60 to 95 µs, mostly in wake-ups. A vote with its acknowledgement therefore costs as
  much as 10 kB of witness, and the number of messages matters as much as their bytes.
- Smooth pacing is dearer than bursts: the same 10 MB cost twice as much when spread over the second.
