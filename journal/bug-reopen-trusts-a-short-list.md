# `reopen` left an issued number free if the operator's list lacked it

**Found by** a model that tested `reopen --accounts` with an incomplete file.

**Symptom.** The next opening got the number of an undone one, although the validators' old data showed it.

**Cause.** `reopen` knew only the evidence on its command line. The old data is on the validators' machines, and the registrar's key is not.

**Fix.** `approve` adds each shard's account count in its data to the restart's file. `accept` keeps the highest counts of all restarts in `genesis.issued.json`, and `reopen` always reserves them.
Blocks have the counts of all shards, so one intact disk that ran until the halt suffices.

**Rejected.** Requiring `--replaced-data` would leave no way to resume after all disks are lost. The trust file was no place for the counts, because clients of 0.5.0 read it.

**What remains.** Numbers that no approver's disk shows (`restart-limits.md`). The counts are unsigned, so a false one reserves up to a million numbers a shard, or makes `reopen` fail until the file is corrected.

**Tests.** `reopen_reserves_a_number_that_the_operators_list_lacks`, with three of four disks lost. Expected to fail: `reopen_reserves_an_unlisted_number_although_all_disks_are_lost`.
