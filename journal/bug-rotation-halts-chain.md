# An accepted rotation onto a new machine halted the chain

Found by a model that tested changes (epochs-2).

**Symptom.** With 10.5% of stake down, a validator with 25% got the keys of a new machine. The chain halted at the
activation, `change submit` saved no proof, and the new machine waited for a quorum that needed its vote.

**Cause.** The check of the online stake counted the acknowledgements of the previous keys, also for 32 blocks after the
activation. The runbook prescribed `--rejoin` for keys that had never signed.

**Fix.** A rotation needs a quorum of other online validators, and acknowledgements of revoked keys do not count. The
limit of 80% would have refused every rotation among four equal validators. Proposers check this again, and version 4
makes it a rule of blocks. If a validator fails after the inclusion, the new machine ends the halt: `submit` saves the
proof without a head, and `join` writes a vote record for the first height of the new keys.

**Tests.** `refuses_a_rotation_without_which_no_quorum_is_online`,
`new_machine_ends_a_halt_at_the_activation_of_its_keys`.

**Cost.** The chain cannot tell a rotation in place from a move, so it refuses both. A validator with a third of stake
must lower it before it rotates.
