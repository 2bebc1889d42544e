# `change status` called a validator released on the word of a 0.3.0 node

**Found by.** A model that retested the storage fixes (recheck-store-5).

**How it showed.** During a rolling upgrade, 13 of 20 runs said that a removed validator could stop, although every
upgraded node still waited for the handover of its history.

**Cause.** A 0.3.0 node omits `unconfirmed_history`, which was read as empty.

**Fix.** A listing without that field confirms no release.

**Test.** `accepts_a_release_only_from_a_node_that_checks_the_history` in the `basalt` binary.

**Cost.** Until all listed nodes are upgraded, the command may call a released validator unreleased.
