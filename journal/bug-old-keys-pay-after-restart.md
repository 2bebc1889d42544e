# After a restart, a frozen account and a replaced key paid

**Found by** a model that tested the runbook's restart with default options, while a holder of the old keys kept sending.

**Symptom.** Each old key spent its balance two blocks before the repeated freezes applied.

**Cause.** `--pause-blocks` defaulted to 0, the runbook repeated freezes last, and nothing told the operator what was undone.

**Fix.** The default is 60 blocks. `approve` and `join` write the undone freezes, key changes and settlements of the node's shards
to a file, before any node starts. The runbook now accepts the restart before the nodes start, and freezes as they start.

| Option | Result |
|---|---|
| A pause of ten minutes | Every restart would prolong the outage by that, and every waiting payment would time out. The list exists before the start, so the freezes need seconds. Operators with a longer list pass a longer pause |
| A pause only if the backup shows undone freezes | They are exactly what the backup lacks |
| A pause until the operator ends it | It needs a new transaction and version, so it would protect no existing chain |
| Replay the undone freezes | Their signatures cover the old incarnation, and the disks may be gone |

**Test.** `a_default_restart_lists_an_undone_freeze_and_pauses_until_it_is_repeated`. The older tests now pass `--pause-blocks 0`,
which keeps their workloads.

**Cost.** 60 blocks without transfers after each restart.
