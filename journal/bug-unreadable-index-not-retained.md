# An unreadable index segment gave `not_retained`

**Found by.** A model that tested disk faults (disk-3).

**How it showed.** After one `EIO` in an index file, 640 of 1,000 retained transfers answered 410, also after a restart.

**Cause.** Only invalid data caused a rebuild, and a miss in a range that was listed as covered counted as pruning.

**Fix.** Every read error but a lack of descriptors or memory deletes the segment. The index counts read errors and
repairs, and a search during which that revision changes is retryable. So is any miss while the store has unreadable
records.

**Test.** `rebuilds_an_index_segment_after_any_read_error` in the gateway's `api` tests.

**Cost.** A transient read error costs the rebuild of one segment.
