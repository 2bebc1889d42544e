# With long blocks, one silent node failed a client's first read

Found by a model that read the SDKs after a fix of the read barrier.

- **Symptom.** With blocks of about 8 s or more, the first read failed after 15 s if one of the two nodes that it asked for the head was silent.
  On a real network with 10 s blocks and four nodes, every read passed, also with a paused node, which the poll for epochs had ranked last.
- **Cause.** The SDKs waited two block intervals for a second head, although a [barrier takes at most 3 s](bug-timeouts-shorter-than-blocks.md) and a round trip.
- **Fix.** They wait for at most 3.5 s before they ask further nodes.
- **Test.** `reads_beside_a_silent_node_with_the_longest_block_interval`, in both SDKs.
- **Cost.** None.
