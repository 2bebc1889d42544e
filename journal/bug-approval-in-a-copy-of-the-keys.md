# An approval in a copy of the keys gave a used key an empty vote record

**Found by** a model that approved a restart from spare homes, joined with the real ones, and later let the spares take over.

**Symptom.** The heights above the restart finalized twice, and one balance was paid twice.

**Cause.** The marker proves that its home has not run, not that its key has not, and the real home had its own evidence.

**Fix.** `approve` writes the marker only in a home with `data/` or the node's lock file, which a node or `validator join` creates.
A backup of `keys/` and `config.toml` has neither. **Test:** `an_approval_from_a_copy_of_the_keys_gives_that_copy_no_empty_vote_record`.

**Cost.** A restored home must run `validator join --rejoin` before it approves, as after any lost machine.

**Not fixed.** A spare that is a complete home looks like the replacement of a lost machine, which needs the record
(`two_complete_homes_of_one_key_get_only_one_empty_vote_record`). These options were considered on paper:

| Option | Why not |
|---|---|
| An approver's old vote record is no evidence | Approvals from read-only keys, and those of 0.5.0, would leave a chain that cannot start |
| The restart file records which keys got a marker, and `join` refuses their old records | It is the likeliest fix, but changes that file's format, and was not built |
| The marker expires | A machine can be lost within any limit |
