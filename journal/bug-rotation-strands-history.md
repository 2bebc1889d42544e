# A rotation of a shard's last online replica stranded its history

Found by a model that tested changes (epochs-8).

**Symptom.** The only replica with a disk got the keys of a new machine. Peers refused the old one, and confirmed
transfers became `not_retained`.

**Cause.** The check for the last replica asked only whether it stayed a member.

**Fix.** A rekeyed replica counts as leaving; see [the rule for rotations](bug-rotation-halts-chain.md). That alone left
a case without any fault: a new machine is online long before it has the history, so moving the replicas one after
another lost it too. The chain does not know who has what, so the node that receives a rotation asks the replicas for
their gaps. Replicas of 0.3.0 cannot answer, and count as complete.

**Tests.** `refuses_a_rotation_of_the_last_online_replica`,
`finds_only_heights_that_a_rekeyed_replica_has_and_no_staying_one`, `refuses_to_rekey_the_only_replica_with_history`.

**Cost.** A replica cannot rotate its keys until others are online and have its history. One new query between gateways.
