# The look-alike of a paid name paid again

**Found by.** A model that reproduced the known bugs (known-4, row 10).

**Symptom.** A name with U+0430, U+30FC or U+0257 in place of `a`, `-` or `d` started a second payout.

**Cause.** No table of folded characters is complete, and ids depend on the existing one.

**Fix.** A new payout's folded name must be ASCII. Other names continue a payout that has a payment or a lock.

**Rejected.** Refusing only mixed scripts misses U+0257, and the dashes in a name without Latin letters.

**Test.** `refuses_look_alike_names_and_ignored_terms`; `test_pays_a_file_once_for_each_name` in Python.

**Cost.** New names in other scripts must be transliterated.
