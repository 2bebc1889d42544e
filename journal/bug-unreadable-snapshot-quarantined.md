# One read error quarantined an archive's only old snapshot

- **Found by:** a model that tested disk faults, by reading.
- **How it showed:** After one failed read, the intact snapshot was renamed to `.corrupt`, and its past states stayed
  unreadable.
- **Cause:** The scrubber did not distinguish a read error from a bad checksum.
- **Fix:** Such a snapshot is suspended: it is unlisted and fetched again, but keeps its files, and is listed again once
  the failed part can be read.
- **Test:** `keeps_an_unreadable_snapshot_and_lists_it_again`.
- **Cost:** None.
