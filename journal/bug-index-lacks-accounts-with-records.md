# After 129 settlements, an account's statement failed on every node for good

- **Found by:** a model that tested the ledger's operations on processes.
- **How it showed:** An account sent holds on a co-signer, and a third account settled 140 of them. Its ascending statement, its
  stream and its past balances then gave `shard_unavailable`, and each read penalized the honest replica.
- **Cause:** The index had its own rule for activity: senders and changed balances. A settlement gives the hold's sender a record
  without either, and so do openings and a controller's changes. The gateway took over 128 unlisted records for a lie.
- **Fix:** `visit_record_accounts` names the accounts for both the records and the index. Segments have the format versions 3 and 4. Older
  ones keep serving, and the background thread rewrites them one at a time, through a rename. The gateway penalizes only an
  omission that the old index would not have made. After 128 others it takes a lower record as the top, and so shortens the page.
- **Rejected:** A higher limit, which only moves the failure. Deleting old segments at the start, which makes all history retryable until the rebuild ends.
- **Test:** `activity_has_exactly_the_accounts_with_records`, `rewrites_outdated_segments_while_they_keep_serving`,
  `lists_the_holds_that_others_settle_even_if_an_outdated_index_omits_them`.
- **Cost:** After the upgrade, a node rereads its chunks once, at low priority. Against an old index, each page walks all of
  the account's unlisted records above it. A liar can cause that too, without a penalty.
