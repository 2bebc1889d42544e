# `--ignore-column currency` was accepted and had no effect

**Found by.** A model in the eighth trial from the manual (Clients 27).

**Symptom.** The column still applied.

**Cause.** The option only exempted a column from the check for unknown ones.

**Fix.** It is refused for `to`, `amount`, `currency` and `reference`.

**Test.** `refuses_look_alike_names_and_ignored_terms`.

**Cost.** None.
