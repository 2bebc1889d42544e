# A stale look-up looked current

Found by a model that tested the status page in a browser.

**Symptom.** With the page's node down, the old balance or "Pending" stayed undimmed.

**Cause.** A failed refresh was ignored, and the style for stale figures left out the look-up.

**Fix.** A result that can change is dimmed, with a warning, while its refresh fails or takes over 5 s, and while the
node's figures are stale.

**Tests.** `test_lookup_is_marked_while_it_is_stale`.

**Cost.** None.
