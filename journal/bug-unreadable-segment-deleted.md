# An archive deleted an intact segment after read errors

- **Found by:** a model that tested disk faults (disk-4).
- **How it showed:** After 5 s of read errors, or one bad block in a derived index file, an archive unlinked the only
  copy of 1,024 chunks.
- **Cause:** The scrubber unlisted each key that it could not read, and pruning took a segment without a listed key for
  obsolete.
- **Fix:** Pruning counts unlisted keys like listed ones. The scrubber and every read try them again, and list them
  after a success. An unreadable index file is replaced by a scan of its segment.
- **Test:** `keeps_an_unreadable_segment_and_lists_it_again`, `serves_a_segment_whose_index_file_is_unreadable`,
  `archive_keeps_its_only_copy_through_read_errors`. The seeded `history_stays_readable_and_its_gaps_are_listed_after_each_operation`,
  ported to 0.3.0 with that release's rule for released validators, fails there on all three seeds: two nodes stop on a read error, and one run loses blocks.
- **Cost:** One further read in each step of the scrubber while a record is damaged.
