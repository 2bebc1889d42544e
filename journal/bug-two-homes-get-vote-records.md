# Two homes of one key both got an empty vote record

**Found by** a model that tested restarts with spare homes.

**Symptom.** Operators approved in a complete spare home, and joined in the real one. When the spares later replaced lost machines, they
finalized the same heights again, and one balance paid twice.

**Cause.** `join` took either of two kinds of evidence, the approval's marker or an intact old vote record. Each is about one home, not about the key.
The earlier fix only recognized a spare without `data/` and `node.pid`.

**Fix.** The marker has a random id, which `approve` adds to the restart's file under its key. For such a key, `join` accepts only that marker. An old vote
record counts only for a key without one. A merge keeps a key's first marker, and adds none to a file that has a quorum.

| Option | Why not |
|---|---|
| Tell a spare from the real home | A real home with a lost disk looks the same, and it is the one that needs the marker |
| Prefer the real home | Its `join` has no channel to the spare, whose marker would stay valid |
| Only markers count | A validator that approves with a read-only copy of its keys could never start the chain |

**Attack on paper.** A key can still vote without its marker, after catching up with a running quorum, or join with a file that lacks its approval. Both need a quorum
of other keys, so such unused markers hold under a third of stake, and count as old disks. Two separately approved files, each from other homes of the same
keys, would still give two records: nothing offline connects them. Expected to fail: `separately_approved_files_give_one_key_only_one_empty_vote_record`.

**Cost.** Approvals in complete spares now start no chain in the real homes. The operators join in the spares, or propose again. 0.5.0 refuses the file's new field.

**Tests.** `two_complete_homes_of_one_key_get_only_one_empty_vote_record`, `merged_approvals_of_two_homes_of_one_key_give_one_empty_vote_record`.
`a_restored_home_gets_no_empty_vote_record` no longer deletes an approver's marker and expects a record, which was this bug.
