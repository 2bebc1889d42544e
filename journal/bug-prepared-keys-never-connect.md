# Validators with prepared keys never connected after a staggered restart

Found by a model that replayed bug reports of other chains (reports-2).

**Symptom.** Eight validators had run `rotate-keys`, and restarted in two groups 4 s apart. The groups rejected each
other, and the chain stayed halted.

**Cause.** Without new blocks, each validator presented its keys in turn for 4 s, timed from its start. Two validators
in opposite phases had no common interval.

**Fix.** The cycle is gone; see [the selection of keys](bug-restart-before-rotation.md).

**Tests.** `connects_if_each_end_holds_any_accepted_key`.

**Cost.** None.
