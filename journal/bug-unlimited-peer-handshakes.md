# A peer's valid handshakes and packets have no rate limit (open)

- **Found by:** a model that reviewed the transport, by reading ([congestion.md](congestion.md); Core 20).
- **How it shows:** A node completes every handshake of a peer that dials in a loop, at a CPU cost in proportion to the rate.
- **Cause:** The listener limits pending handshakes, but not their rate. Valid packets have no limit either.
- **Not fixed:** No attempt was made.
- **Workaround:** Limit or block the peer's address in a firewall, or remove the validator.
- **Test:** `limits_the_valid_handshakes_of_one_peer`, expected to fail. It uses TCP. Packets have no test, because only
  CPU time would show their cost.
