# A rotation of a shard's last online replica stranded its history

Found by a model that tested changes (epochs-8).

**Symptom.** The only replica with a disk got the keys of a new machine. Peers refused the old one, and confirmed
transfers became `not_retained`.

**Cause.** The check for the last replica asked only whether it stayed a member.

**Fix.** A rekeyed replica counts as leaving; see [the rule for rotations](bug-rotation-halts-chain.md).

**Tests.** `refuses_a_rotation_of_the_last_online_replica`.

**Cost.** That replica cannot rotate its keys until another is online.
