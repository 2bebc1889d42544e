# A statement page read the index of its whole period

Found by a model that read the gateway.

- **Symptom.** Computed, not seen on a network. Opening a segment and searching it for one account took 6 µs with one record and 26 µs with
  200,000 (100 synthetic segments, warm page cache, dev profile, best of 30). A year of 1 s blocks has 123,000 segments, so a page took
  0.8 to 3.2 s for each year, and twice that with `balances=true`. The SDKs cancel a request after 5 s, and a retry started over. The event stream of an idle
  account searched the same range, within a timeout of 2 s.
- **Cause.** The index has balance changes, not balances. A page derived its balances from the current state by reverting every later
  change, and then continued to the start of the period.
- **Fix.** A page of an account lies within one window of 2^20 heights. The account's net change in each later window is cached, also if the request
  is cancelled. A routing node cuts a reply that skips to an anchor at the end of the other replica's window; otherwise that shorter page would count as lacking the heights.
- **Rejected.** Balances in the index need a new format and a rebuild, which pruned nodes cannot start from the genesis. Cached balances, unlike
  changes, could come from a peer's false anchor.
- **Test.** `index_windows.rs` in the gateway's `api` tests, with windows of 4 and 128 heights. A build with windows of 8 heights gave the same statements and events as
  0.3.0 on a mixed network. No chain of a million heights was run.
- **Cost.** At least 30 pages for each year of 1 s blocks, each with its proofs. The first request for an old page still reads the later index, and may need a retry.
