# Resuming after a third of stake loses its disks

Superseded by [restarts](restarts.md). The command and the code that this entry describes are gone.

Validators without a vote record wait for a voting quorum, so the network halts when a third of stake
has none. `validator unsafe-reset-votes` is the operator's way to resume it.

| Record that the command writes | Result with 8 real processes, 4 of them with deleted data |
|---|---|
| Empty ("never voted") | Stayed halted. Each reset validator found later signatures of its own, reported a rollback and refused to vote |
| No votes, at the height after the stored head | Resumed, with every balance intact |

The second needs no exception in rollback detection, and the validator cannot vote again at a height
that it knows to be final. It costs two steps in the runbook: the validators sync before the reset,
and all of them stop, because a running peer keeps each validator's latest vote as rollback evidence.
