# `not_retained` was given for history that an archive had

**Found by.** A model that checked records of clients' requests under faults (history-2).

**How it showed.** A gateway observer always answered 410 for heights that only the archive had, and a validator did so
while the archive restarted.

**Cause.** Only connected observers counted, and observers have no connections to each other.

**Fix.** Every allowed observer is in [the list of sources](bug-former-replicas-not-asked.md). An observer asks three
validators for their observers, and queries those through them, so one faulty relay cannot cause a final error.

**Test.** `asks_an_archive_from_validators_and_observers_and_waits_for_it` in the gateway's `api` tests.

**Cost.** Pruned history is `history_unavailable` while any allowed observer is down, because nothing shows which shards
it stores. An observer needs validators of 0.4.0 for a final answer.
