# What the status page calls an incident

**Problem.** The page showed the serving node's readiness. It said "Live" with a dead shard or 42% of chunks omitted,
and kept its last throughput during a halt.

| Source of missing validators | Assessment |
|---|---|
| The signers of commits | Not built: a commit closes at two-thirds of stake, so it always lacks healthy validators |
| The acknowledgements in blocks | Built, for a running chain. It is the network's view, and finds a process that is connected but does not work. It ends with the last block |
| The node's open connections | Built, for a halt. A node that is cut off sees the same as in a halt, so the text names both causes |

A validator is missing after four blocks without its acknowledgement, so one proposer cannot cause a report. An observer
has no list of connections to offer, and shows the stake online as unknown during a halt.

The endorsement chart looked best when endorsements failed: it dropped omitted chunks, and plotted the 0 that a
proposer records if it starts its height late. An omission now counts as the highest value, and 0 as no measurement.
