# Alerts missed faults, and `basalt load` invented them

Found by two models, which tested the monitoring and the load generator.

| Symptom | Cause | Fix |
|---|---|---|
| `BasaltFinalityHalted` was silent while an archive replayed | Any rising height satisfied it | It compares the highest height |
| `BasaltDataCorrupt` was silent for records found at a start | A series that starts at 1 has no increase | It also fires for any count in a process's first hour |
| `BasaltChainTimeWrong` never cleared after a confirmed step of 61 to 80 s | Validators that did not restart still hold the time, although it is right | They report only a chain time that differs by over 15 s. Accepting such steps would let a faulty proposer add them up |
| The load's model refuted correct declines after a missed block | It assumed that a chunk applies every earlier credit, which version 5 does not require | A credit surely funds only later chunks. This also applies to chains before version 5, where the check is now weaker |
| It counted held amounts as available | One total served both checks | The lower bound excludes every hold that may be open |

**Tests.** `deploy/alerts.test.yml`, `confirmation_of_a_step_of_70_seconds_ends_the_reports`, `orders_the_credits_of_a_late_chunk_by_its_execution_height` and `accepts_a_decline_of_funds_that_are_held`.
