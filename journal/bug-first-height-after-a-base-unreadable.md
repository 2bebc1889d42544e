# After a restart from a backup without history, some statements from H+1 failed

- **Found by:** a model that tested the operator's tools on processes.
- **How it showed:** 9 to 16 of 100 accounts got `not_retained` for height H+1, which every node had.
- **Cause:** A record's pointer is an execution height, and its chunk can become final two blocks later. For a pointer to H-1, only the
  block at H-1 proves that the record precedes H+1. Nodes keep that block before their retention window, but a backup started at H.
- **Fix:** An export writes that block with each base, and its retention keeps it. `restore` and `join` already copy earlier blocks.
  The extra block moved a random damage of the seeded restore test, which then showed that the lost block of a pending chunk was never repaired. It now is.
- **Rejected:** A proof from the later blocks' lack of that chunk. It would also cover existing backups, but changes the format for every client.
- **Test:** `restores_the_block_before_a_first_base_to_which_later_records_can_point`.
- **Cost:** One block for each backup. One whose first base 0.5.0 has written still names H+1 as missing for those accounts.
