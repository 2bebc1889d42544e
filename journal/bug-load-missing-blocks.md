# `basalt load` took unknown chunks as on time

Found by a model that read the code (Core 25).

**Symptom.** If the last blocks could not be fetched within 10 s, a correct decline in a late chunk could count as a
mismatch.

**Cause.** The model had no value for an unknown delay.

**Fix.** At those heights it reports a mismatch only if no delay explains the outcome, and the warning says so.

**Tests.** `accepts_any_delay_of_a_chunk_in_a_missing_block`.

**Cost.** None.
