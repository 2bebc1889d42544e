# An export deleted an intact segment of a backup after read errors

- **Found by:** a model that tested disk faults (disk-5).
- **How it showed:** `snapshot export --follow` unlinked a segment at its next base, and `verify` failed from then on.
- **Cause:** A backup uses the node's log, and had [its bug](bug-unreadable-segment-deleted.md).
- **Fix:** The same.
- **Test:** `keeps_an_unreadable_segment_and_lists_it_again`.
- **Cost:** None.
