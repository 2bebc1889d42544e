# A key change ends earlier approvals

**Problem.** Approvals live for 7 days, and were valid whenever their account had the same keys. A queued or co-signed approval had no revocation at all, except by the sender.

| Rule | Attack on paper |
|---|---|
| A change increments the sequence number | Activates the next queued proposal, and ignores co-signers |
| A change adds 2^32 to it | Ends the queue too and needs no new field, but a co-signer's change cannot reach the sender's number |
| Refuse approvals whose `valid_until_ms` is within 7 days of the change | No signed field has the approval's time, so new short proposals fail, and postdated ones pass |
| Forbid a return to earlier keys | Needs a list in the leaf, and blocks a legitimate recovery |
| Each signer covers a counter of its own account | Chosen |

**Attacks on the counter.**

- *A return without a count.* Only the step from one key to several is exempt. Any cycle of keys also has a step that leaves several keys or installs one. The exemption keeps generation 0, and so the digest of 0.5.0, for an account that has set up its keys once.
- *Activation.* Keys that left under version 5 could return by the exempt step, which a model that tested the upgrade showed on processes. So the exemption now needs a genesis of version 6
  (`keys_that_left_under_version_5_return_without_their_approvals`). Removing it everywhere would give every key set of a new chain a generation, and break each program that signs sequences by the manual of 0.5.0.
  Limiting the rule to 7 days after the activation would miss postdated approvals. The cost: on an upgraded chain, such a program needs the generation for newly set-up keys too.
  The SDK calls approvals revoked only if the generation has risen. After the exempt step, `submit` therefore calls a single key's approvals blocked, although they never return.
- *A change in the same chunk.* The generation is part of the resolved signing keys, which the builder and the forwarded fingerprint compare, so an honest chunk never has a stale approval. Validators resolve it from the witness.
- *A proposal file with a future generation.* Its approvals start to count at a later change, as those for future keys always did. `proposal show` prints the number.
- *A race.* A co-signer's state can be newer than the sender's, with the execution between them. The SDK reads the sequence number again before it reports a revocation.
- *A restart* undoes counts, but voids every earlier signature.
- *Payment ids and nonces* are not covered. Their signatures expire within `max_expiry_blocks`, and the SDK waits that long before it rejects one.

**Cost.** A program that signs sequences itself must add the generation. A record has no version, so on a chain that was upgraded to version 6, a past read across a key change [reads that block](bug-activation-ends-past-reads.md).
