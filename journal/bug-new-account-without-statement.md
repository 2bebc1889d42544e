# With a retention, a new account had no statement

**Found by.** A model that tested the API and the SDKs (api-2).

**How it showed.** An account that was opened inside the window got `not_retained` for height 1.

**Cause.** Its range was widened down to height 1, and the index then had to cover all of it. The existing test pruned
the chunks but not the index.

**Fix.** `AccountRange` separates the heights that are complete from those that the index must have.

**Test.** `lists_an_account_that_was_opened_after_the_start_of_the_index` in the gateway's `api` tests.

**Cost.** None.
