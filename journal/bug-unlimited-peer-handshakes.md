# A peer's valid handshakes and packets had no rate limit

- **Found by** a model that reviewed the transport, by reading ([congestion.md](congestion.md); Core 20).
- **Symptom.** A node completed every handshake of a peer that dialed in a loop, and processed its packets and messages at any rate.
- **Cause.** The listener limited pending handshakes, and the inbound queue undelivered bytes. Nothing limited a rate.
- **Fix.** Token buckets for each peer's input and handshakes, which outlast its connections. A peer is known only after its handshake has cost the CPU time,
  so excess and failed handshakes also count against their IP address, which is refused before TLS. Successful ones do not, because hundreds of validators can
  share an address. Neither do QUIC dials with an unproved address, or a forger could lock out that address.
- **Tests.** `tests/rate_limits.rs`, `drops_the_datagrams_of_a_flooding_peer` and `drops_no_datagram_at_twice_the_rate_of_sync_data` in `basalt-network`.
- **Cost.** One peer can send at most about 140 MB/s over QUIC at an MTU of 1500, and 200 MB/s over TCP. A flooder delays the inbound connections of peers with its
  own IP address. Validators among them still connect by the node's own dials. A dropped datagram still costs its read from the socket.
