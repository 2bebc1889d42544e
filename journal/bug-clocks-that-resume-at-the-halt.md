# Clocks that resumed at the halt let payments execute hours late

Found by two models that tested the operator's procedures.

**Symptoms.** After an outage of 2 hours, machines started with their saved time, which was corrected 5 s later. The chain time stayed 2 hours behind without limit, transfers executed, and an expired hold paid.
A node whose trust had expired also ran on after such a start, and a clock in 1970 overwrote the saved confirmation.

**Cause.** The first live block that agreed with the clocks counted as a measurement for good, so the correction looked like a wrong step. Trust read the wall clock only once.

**Fix.** For 10 minutes that measurement is provisional, if it resumes a halted chain: few blocks have followed the stored head, and no third of stake has measured the time. A step within them makes the process new again, so it behaves as if the clocks had been corrected before its start.
It claims its downtime from the stored head, so the bound of 31 minutes for each restart holds. Trust follows the wall clock until its first confirmation, which is never saved as older than the head.

**Failed first fix.** Every process's measurement was provisional. A model that tested the fix restarted half of the validators one by one, and a wrong step of 15 s then moved the chain time by 25 minutes for good. It also found that a clock in 1970 made a fresh confirmation implausible for good; that is now judged at each check.

**Limit.** Until the correction, no node can know that its clock is wrong. `deploy/basalt.service` waits for the clock.

**Tests.** `correction_of_clocks_that_resumed_at_the_halt_pauses_transactions_until_the_step`, `step_of_all_clocks_ten_minutes_after_a_restart_pauses_nothing` and
`trust_expires_if_the_wall_clock_is_corrected_before_the_first_confirmation`.

**Cost.** A wrong step of most clocks within 10 minutes of a restart of two-thirds of stake at once now counts like wrong clocks at the start: up to 31 minutes are followed, and more pause payments and are followed after 10 further minutes.
