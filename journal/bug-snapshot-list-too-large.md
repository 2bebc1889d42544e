# The list of snapshots outgrew its limit

**Found by.** A model that ran soak tests (stress-2).

**How it showed.** With about 6,450 snapshots, or 306 days of history, `trial-balance` and new backups failed.

**Cause.** The list had no pages, and clients read at most 2 MiB.

**Fix.** The lists of snapshots and checkpoints have pages, newest first, which `NodeClient` follows.

**Test.** `pages_the_lists_of_snapshots_and_checkpoints` in the gateway's `api` tests.

**Cost.** A client of 0.3.0 sees only the newest 4,096 snapshots.
