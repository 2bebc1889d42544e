# A rotation of a shard's last online replica stranded its history

Found by a model that tested changes (epochs-8).

**Symptom.** The only replica with a disk got the keys of a new machine. Peers refused the old one, and confirmed
transfers became `not_retained`.

**Cause.** The check for the last replica asked only whether it stayed a member.

**Fix.** A rekeyed replica counts as leaving; see [the rule for rotations](bug-rotation-halts-chain.md). That alone left
a case without any fault: a new machine is online long before it has the history, so moving the replicas one after
another lost it too. The chain does not know who has what, so the node that receives a rotation asks the replicas for
their gaps. Replicas of 0.3.0 cannot answer, and count as complete.

That check asked only current, online replicas, and used the backfill's reports. A model that followed the runbook
(runbook-9) rotated a former replica with the only history. It also read that pruned heights counted as held, and that an
offline replica was skipped. Now each validator answers from its store, with its retention window, and the check covers
blocks, past states and every shard that the rekeyed validator stores or has left. A silent one may have everything
that the others retain. No node can tell a dead disk from a stopped one, or a thief's claim from a true one, so the
operator can override the refusal with `--abandon-history`.

**Tests.** `refuses_a_rotation_of_the_last_online_replica`, the gateway's `rotations.rs`, and the unit tests of
`missing_history.rs`.

**Cost.** A validator cannot rotate its keys until others are online and have its history, unless the operator gives that
up. One new query between gateways, and the parameter `abandon_history`.
