# A payout test passed only at some phases of the id window

- **Found by:** CI.
- **Symptom:** `journal_needs_no_lock_from_before_its_last_run` failed in 3 of 12 runs.
- **Cause:** Its mock refused the look-up of every id that was created before the journal's height. A node decides such an id if it
  retains the chunk that used it. The test therefore passed only if the payment fell into a later id window, and then did not reach the code
  that replaces a pruned lock by the chunks.
- **Fix:** The mock refuses only those locks. The test also runs from a journal whose height is always in the payment's window.
- **Test:** That case fails if the run does not read the chunks.
- **Cost:** None.
