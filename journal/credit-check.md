# What replicas check beyond execution

## Inflated credits

**Problem.** A replica re-executes a chunk from its body, and the body has no proofs of its incoming
batches. A captured committee's inflated or replayed credit therefore executed cleanly, and only an
audit reported it.

| Option | Assessment |
|---|---|
| Apply a chunk only after verifying each batch | Not built: a producer that withholds deliveries would add a round trip before the next chunk, and a replica that catches up has no source headers |
| Put the proofs in the chunk body | Not built: at 64 shards, 63 proofs of 192 bytes add 12 kB to each stored chunk |
| Compare with data that the replica has anyway | Built. One comparison per batch, after the chunk is applied, and no message |

Every current replica compares the batch ids with those that the block removed from the inbox. It
compares the credits with any verified delivery. The source sends that to the next two producers, so
the second one has it whatever the first does. Others may get it when they request the transfers for
statements. A mismatch raises `invalid_chunks_total`, and the replica keeps following the finalized state.

The check is incomplete: if both producers are faulty and supply matching forged transfers, no honest
replica sees the true batch. The audit remains the complete check.

## Forwarded transactions with invalid signatures

These still cause no ban, because they do not prove a fault. The forwarding replica may have verified
the signature just before or after a key rotation that the receiver sees at another time, so any
account holder could get honest replicas banned. Exempting accounts with a recent rotation would be
safe but useless: a faulty replica would rotate one account of its own and forge only in its name.

A sound ban needs the verified key in each forwarded transaction: 32 more bytes on about 90, in every
healthy network. That would not remove the attack, since valid signatures with conflicting nonces also
cost verification and never execute. The existing bounds stay: 32,768 unverified transactions per
replica, on a lane below chunk building and validation.
