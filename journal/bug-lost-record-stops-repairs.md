# One lost record stopped the repair of all others

Found by a model that tested the backups (operator-15).

**Symptom.** An old chunk that no node had kept a recent chunk of another shard corrupt.

**Cause.** The repair returned at its first error. A new base that could not be written also ended the export.

**Fix.** Each log is repaired on its own and continues after errors. It leaves a gap after 16 failures in a row. A
failed base is a warning, and is tried again after 64 blocks.

**Tests.** `one_lost_record_stops_no_other_repair`, `extends_the_history_while_no_new_base_can_be_written`.

**Cost.** More requests for records that no node has.
