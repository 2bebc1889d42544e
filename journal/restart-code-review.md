# Four bugs from a review of the restart code

A model found them by reading. Each has a test that failed before its fix.

| Bug | Fix | Rejected option |
|---|---|---|
| An observer kept and served a losing block at exactly H, because the head check covers only heads below H | `adopt_restarts` compares that block with the restart before any write. After a fork it also refuses if the block is unreadable | A head check at H: it needs running validators for a hash that the restart has. `ReplacedData` as the error: its text is about heights above H |
| A restart without `follows_fork` could replace one with it, so the losing receipts verified again | `approve` refuses if any such restart of its trust file is absent from the file's ancestors | `precedes_fork_end(height)`: it misses a higher restart from a backup that lacks the first |
| A repeat of an interrupted `join` deleted the restored data once the node had written the restart into `data/` | Data counts as joined only with blocks through H, and is otherwise rebuilt without a vote record. A node does not start beside `data.joining-ID` | Only the first part: a node could vote, lose `data/`, and then get the empty vote record from a repeat |
| A batch drew a new expiry for an attempt of a replaced branch, possibly above the original's | It journals and submits the capped substitute | |

A batch still retries an expired attempt under the same payment id with a new expiry, with or without a restart.
