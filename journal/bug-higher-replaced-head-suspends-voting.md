# An observer's replaced head suspended the validators if it was higher and later than theirs

**Found by** a model that fixed `bug-replaced-branch-with-later-timestamps.md`.

**Cause.** Before version 5, such a header has a valid commit, and looks like a block that the validators have lost. They fetch no block from an observer, so they waited forever.

**Fix.** A node with such a header asks its sender for the block at the height of its own head. Another certified block there shows that the sender has a replaced branch. Its higher headers then count
no more, and a third of stake with that branch still halts the node. An observer's header is relayed only once the observer has shown the same head, because the other validators may be unable to ask it.

**Rejected.** Ignoring observers, or waiting only for a time. If validators have really lost blocks, an observer may hold the only evidence, and they would then finalize those heights again.

**What remains.** An observer that does not answer, or has pruned that height, still suspends the validators that admit it, until it is stopped and they restart. Expected to fail: `observer_that_never_shows_its_branch_does_not_suspend_voting`.

**Test.** `higher_and_later_head_of_a_replaced_branch_does_not_suspend_voting`, now with the observer's three possible answers.
