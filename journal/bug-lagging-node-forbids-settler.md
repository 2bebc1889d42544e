# A lagging gateway answered a settler with `forbidden`

Found by a model that examined [a test that failed under load](test-races-under-load.md).

**Cause.** A token reaches another sender's transaction only if that has executed and names one of its accounts. With a `min_height`, the gateway decided that at its own head, and on one replica's claim of absence.

**Fix.** Before it refuses, it passes the read barrier and confirms the absence. A node that cannot do so answers `node_behind`.
Answering every unexecuted id retryably would be simpler, but would tell any token whether a foreign transaction has executed.

**Test.** `lagging_node_does_not_forbid_a_settler_its_hold`. **Cost.** A forbidden look-up takes a read barrier and a second query.
