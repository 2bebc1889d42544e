# One damaged record or frozen account cost many others

**Found by** a model that tested backups with flipped bits, and `reopen` beside freezes.

| Symptom | Cause | Fix |
|---|---|---|
| Two corrupt chunks made `restore` omit the 56 intact ones between them. `join` did the same with status 0 | The forward copy ended at the first, and the backward copy at the last | The forward copy is repeated past damaged chunks. The backward one authenticates a chunk by its block or by its successor. Both commands name up to 100 records, and exit with 1 |
| One frozen account stopped `reopen`, and 575 of 599 others kept the registrar's key | `try_collect` | It tries all, names each failure, and exits with 1. That includes a number that has another key, which was only a warning |

The states between two damaged chunks cannot be rebuilt, and neither can the transfers behind credits above a damaged block,
because the forward copy needs every block.

**Tests.** `restores_the_records_between_several_lost_ones_and_names_each` and
`reopen_needs_evidence_of_the_last_restart_and_continues_past_a_frozen_account`.

**Cost.** A damaged backup's window is read up to three times.
