# A node that caught up showed a halt

Found by a model that tested the status page in a browser.

**Symptom.** The page said "Halted" while its node fetched old blocks of a running chain.

**Cause.** Any old head counted as a halt.

**Fix.** A halt needs [a probe](bug-page-unprobed-stake.md) at a head that the page has seen unchanged for 3 s. A head
whose age falls gives "Node behind".

**Tests.** `test_node_that_catches_up_is_behind`.

**Cost.** None.
