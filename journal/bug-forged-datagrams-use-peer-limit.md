# Forged datagrams used up a peer's rate limit

- **Symptom.** A datagram was charged to the peer of its connection id before decryption, so anyone who saw that id could have the peer's votes dropped. It also counted as a sign of life.
- **Fix.** A datagram is charged only if it raises the connection's count of received frames, which needs its authentication tag.
- **Rejected.** A second limit for failed datagrams: before decryption it cannot tell them from the peer's, so it drops both.
- **Test.** `forged_datagrams_cost_their_claimed_sender_nothing`.
- **Cost.** Each forged or padding-only datagram costs one decryption, beside the read that it always cost.
