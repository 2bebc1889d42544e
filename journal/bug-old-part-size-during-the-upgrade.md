# A node of 0.3.0 could not fetch a snapshot part of 1 to 10 MiB from upgraded nodes

- **Found by:** a model that tested the fixes in mixed networks (recheck-core-3).
- **How it showed:** A replica of 0.3.0 stayed in `syncing_state`, although it syncs that snapshot from 0.3.0 in seconds.
- **Cause:** Every part of over 1 MiB was [announced for ranges](bug-oversized-snapshot-part.md), which 0.3.0 cannot decode.
- **Fix:** While the chain's version is below 4, and so admits 0.3.0, a part that fits a message is sent whole. The peer
  server and the gateway now read ranges through one function of the store, which no longer rereads the whole part for each.
- **Test:** `sends_a_part_that_fits_a_message_whole_before_version_4`, `later_range_of_a_value_reads_no_other_part_of_it`.
- **Cost:** Until version 4, such a part is as hard to fetch over a slow link as with 0.3.0.
