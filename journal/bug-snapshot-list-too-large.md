# The list of snapshots outgrew its limit

**Found by.** A model that ran soak tests (stress-2).

**How it showed.** With about 6,450 snapshots, or 306 days of history, `trial-balance` and new backups failed.

**Cause.** The list had no pages, and clients read at most 2 MiB.

**Fix.** With `to_height`, the lists of snapshots and checkpoints have pages, newest first, which `NodeClient` follows.
A first version always paged, which would have hidden old snapshots from existing programs.

**Test.** `pages_the_lists_of_snapshots_and_checkpoints` in the gateway's `api` tests.

**Cost.** None.
