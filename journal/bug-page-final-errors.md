# A look-up's error stayed for good

Found by a model that tested the status page in a browser.

**Symptom.** "This account has not been opened" stayed after the opening, like every other error.

**Cause.** Every error counted as a final result.

**Fix.** Only a malformed id is final. Other look-ups repeat every 2 s.

**Tests.** `test_lookup_shows_an_account_once_it_is_opened` and `test_lookup_recovers_from_an_error`.

**Cost.** None.
