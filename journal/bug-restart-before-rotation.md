# A restart two blocks before a key rotation halted the chain

Found by a model that tested shard recovery (shards-2).

**Symptom.** A validator with 19% of stake restarted at the second last block of its epoch while 25% was down. No peer
accepted it, and no block followed.

**Cause.** From that height it presented only its new key, and peers accepted only the old one until the next block,
which needed its vote.

**Fix.** Each handshake selects its keys, and no timer is involved. The dialer names the key that it expects in the TLS
server name, which release 0.3.0 ignores, and the listener presents that key. After each failed handshake the dialer
presents its next key. Peers also accept the key of an included change, which lets a validator of 0.3.0 connect at that
height. A dialer of 0.3.0 names no key, so it gets the preferred one or, half of the time, a random one. The listener
cannot name the dialer's key instead: over QUIC, rustls has one list of hints for all connections.

**Tests.** `connects_if_each_end_holds_any_accepted_key`, `accepts_the_pending_keys_of_both_ends`,
`presents_each_key_to_a_dialer_that_names_none`, and the process tests in `rotation_faults.rs`. With the binary of 0.3.0, in one run, the chain
halted in those of a restart and a partition, and that of a pause passed.

**Cost.** The holder of a new key can connect from the inclusion of its change instead of its activation. No format
changed.
