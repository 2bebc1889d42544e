# A statement page reads the index of its whole period

Found by a model that read the gateway. **Open.**

- **Symptom.** Computed, not seen on a network. Opening a segment and searching it for one account took 6 µs with one record and 26 µs with
  200,000 (100 synthetic segments, warm page cache, dev profile, best of 30). A year of 1 s blocks has 123,000 segments, so a page takes
  0.8 to 3.2 s for each year, and twice that with `balances=true`. The SDKs cancel a request after 5 s. The error is retryable, but a retry does not help.
- **Cause.** The index has balance changes, not balances. A page derives its balances from the current state by reverting every later
  change, and then continues to the start of the period.
- **Considered, not built.** Stopping at the end of the page helps only the newest pages. Balances in the index need a new format and a rebuild, which
  pruned nodes cannot start from the genesis. An anchor from a proved past state every million heights needs no format, but adds a replay to each page,
  and only a chain of that length could test it on real processes.
- **Test.** `newest_page_of_a_statement_does_not_read_the_whole_index` in the gateway's `api` tests is expected to fail.
