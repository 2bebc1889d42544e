# A damaged file of addresses or epochs prevented the start

Found by a model that read the code.

**Symptom.** A node exited if `addresses.json` or `genesis.epochs.json` in its home was unreadable.

**Cause.** Both were read like the genesis, although the node can recover their content.

**Fix.** Damaged addresses count as none. Damaged proofs are moved aside and rewritten from the store. If the store has
none either, the node still refuses, because retired keys could show it another history.

**Tests.** `replaces_a_damaged_file`, `rotates_the_keys_of_a_running_and_of_a_stopped_validator`.

**Cost.** None.
