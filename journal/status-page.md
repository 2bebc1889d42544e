# What the status page calls an incident

**Problem.** The page showed the serving node's readiness. It said "Live" with a dead shard or 42% of chunks omitted,
and kept its last throughput during a halt.

| Source of missing validators | Assessment |
|---|---|
| The signers of commits | Not built: a commit closes at two-thirds of stake, so it always lacks healthy validators |
| The acknowledgements in blocks | Built, for a running chain. It is the network's view, and finds a process that is connected but does not work. It ends with the last block |
| The node's open connections | Built, for a halt. A node that is cut off sees the same as in a halt, so the text names both causes |

A validator is missing after four blocks without its acknowledgement, so one proposer cannot cause a report. An observer
dials every validator, so its connections serve in a halt too.

With ten of 16 validators suspended on TCP links, the page said "Halted" beside "Stake online 100%", because the kernel keeps
those connections open. A connected quorum without blocks now makes the stake online unknown, and the page names the validators that the last
blocks lacked. Pings would find the others, but a validator sends one a second, so a pass over 800 takes 13 minutes. That was not built.

The endorsement chart looked best when endorsements failed: it dropped omitted chunks, and plotted the 0 that a
proposer records if it starts its height late. An omission now counts as the highest value, and 0 as no measurement. Drawing such a
median at the timeout made it look measured, so the line now has a gap there.

A repair and a missing certified snapshot are notices, and leave the label "Live": every new network would otherwise start as "Degraded".

## Left as it is

| Observation | Reason |
|---|---|
| `balance`, `status` and `statement` take up to 2 s, longer than a transfer | A new process knows no height, so only a read barrier excludes a balance from before a payment that another process has confirmed. A transfer needs none, because its own block is its proof |

A resuming `localnet` removed `network.json`, so that its return would signal finalized blocks. A script that looked before the removal
still passed early, and then found no file. The old file now stays until the new one replaces it.

With three of a shard's four replicas suspended, the page only named the validators, because such a shard runs for up to 64 more blocks.
It now says that the shard will stop.
