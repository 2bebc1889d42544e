# Dials of a stale address broke another validator's TCP connections

**Found by.** A model that retested the core's fixes (recheck-core-4). No release has it.

**How it showed.** Validator B had moved to the former address of A. While A was down, B lost 25 connections in 60 s.

**Cause.** Failed dials alternate with the configured address. Over TCP, the dialer completed the handshake with any
known key and compared the peer afterwards. By then B had replaced their working connection.

**Fix.** The dialer's verifier accepts only the expected peer's keys, so the dialer never authenticates to another
peer. QUIC already waits for the dialer's signal.

**Test.** `does_not_authenticate_to_a_listener_that_is_another_peer` in the network crate.

**Cost.** None. The listener counts such dials as failed handshakes.
