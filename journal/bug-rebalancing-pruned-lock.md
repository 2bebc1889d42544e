# A pruned lock stopped every rebalancing

Found by a model that tested the fix of repeated rebalancings.

**Symptom.** Once the block of a lock was pruned, `group rebalance` exited with 3 until the id window ended.
**Cause.** The search for the last round demanded the receipt of every lock of the window.

**Fix.** A lock without a receipt counts as used. If it is the last, the sender's history of the last 256 blocks must prove
that it is older, or supply its terms. Trusting the nodes' claim would be simpler, but a node that lacks a recent block could then cause two open rounds.

**Test.** `rebalances_after_the_previous_lock_is_pruned`.

**Open (read, not run).** While one named node is down, the others' "not retained" is no final answer, so such a run still exits with 3.
