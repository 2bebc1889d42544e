# A second process whose clock was behind halted the running validator

**Found by** a model that tested the operations.

**Cause.** Of two processes, the one with the earlier wall clock at its start continued.

**Fix.** A starting process raises the time in its id to the latest certified timestamp minus its uptime. A peer's first answer has such a header. The id
is final once the process votes, or one block interval after it first hears of another process, and only then does it sign a halt request. So two
processes still never halt each other. Letting peers decide who came first was the alternative, but a faulty peer could then choose.

**Tests.** `process_whose_clock_is_behind_dates_its_start_by_the_chain`. `halts_only_the_later_of_two_concurrent_processes` now waits for that interval.

**Cost.** Two processes that start together detect each other one interval later. A process whose clock was ahead at its start still counts as newer by that much.
