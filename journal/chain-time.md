# Bounding steps of the chain time

## Problem

A timestamp had only the network time as its upper bound, and timestamps never decrease. With all clocks 2 hours ahead for
5 s, the chain stayed ahead: 100 hours at the slew of 2% (computed). A step closes the window of every pending payment id, and
new ids are too old while the lead exceeds the window. No step lets an id execute twice, because windows only close.

A real halt must move the chain time by the same amount, or new ids are too far ahead. The blocks alone cannot tell the two apart.

## Options

The first three were rejected by calculation, and not built.

| Option | Wrong clocks for 5 s | Halt of three weeks |
|---|---|---|
| Validity rule: at most 60 s per block | 5 minutes ahead, and an hour ahead after a minute | 8.5 hours without new ids |
| Validity rule: each step at most doubles | 32 s ahead, and 2 hours ahead after 13 s | 21 blocks |
| Operators confirm every large step | No effect | Needs a manual step, on test networks too |
| **Prevote rule on the monotonic clock** | No effect, however long they are wrong | At once if the processes survived, otherwise 15 s after the restart |

The last needs no new protocol version, because the upper bound was always a prevote rule. In the simulator, steps of 71 s,
2 hours and 10 years leave the chain time within 4 s of the true time and the block count within 2 of the schedule.

- A hold has no expiry. A hold that was wrong is undone by a restart, whereas a step cannot be undone.
- Replacing the network time by a holdover clock was simpler on paper, but new processes start theirs at different times and
  would reject each other's timestamps. Held blocks use the lowest valid timestamp, which all accept.
- At first a new process also refused to prevote a step. When a third of stake returned after a long halt, it then rejected the
  proposals of the validators that had kept running, and the first block took over 10 s (random simulations 1008, 1295 and others).
- At first a new process accepted transactions during its hold. After a halt of weeks they were dated at the halt, and ids whose
  window had long ended still executed. It now refuses them and is not ready, which delays payments by 15 s after a restart of all
  validators that follows a halt of over a minute. Dropping the hold instead would let a boot with wrong clocks move the time at once.
- At first a restarted validator proposed its step in every turn. While over a third of stake refused it, each such turn cost a round,
  and blocks took 2 s without end (random simulation 1018). After 16 blocks without the step it now tries only at every 32nd height.
- The monotonic clock is `CLOCK_BOOTTIME`, so that a suspended machine does not see a step.

## Restarts, second attempt

The notes above describe the first version, in which a new process believed any clock after 15 s. Clocks that stayed wrong for longer
still moved the chain time without bound, and every restart after a halt of a minute took 23 s instead of 7.

**No rule can separate the two cases.** Take one network that loses power for three weeks, and one that loses it for a second and boots with
clocks three weeks ahead. Every disk, wall clock, monotonic clock and message is the same, so the validators act alike. Either both step or neither does.

**A step cannot be made recoverable.** It proves ids unused for good, and workers then pay under their successors, up to the new chain time.
If the time could return, an earlier successor would open again, and another worker would pay under it too. Waiting, in contrast,
harms nothing. So both networks must wait, for input from outside: a corrected clock or an operator.

| Option | Result |
|---|---|
| A longer hold | Only moves the limit, and slows every restart |
| Store the monotonic clock with the boot id | Measures a restart of the process, but not a power loss, which is when clocks go wrong. Not built |
| Trust the kernel's flag for a synchronized clock | A wrong time server sets it too |
| Every operator confirms every step | Needs two-thirds of the operators after any halt |
| **Claims of a third of stake** | Chosen. A running validator claims what it has measured, and a new one 30 minutes more than its head or its operator's confirmation |

A third of stake includes an honest validator, so everybody can follow it. A halt of weeks therefore resumes by itself if a third of stake kept running, and
otherwise after a third of the operators confirm. Nobody proposes a step that the others refuse, so the start hold, its
timeout and the counter of refused steps are deleted. In the simulator, five blocks with the true time are final 9.7 s after the
restart that ends a halt of 30 minutes or a confirmed one of three weeks.

## Restarts, third attempt

With the second version, operators who only restart their nodes, as the released runbook says, never resumed payments after a long halt.
A new process therefore confirms its own wall clock once it has waited for 10 minutes, during which that clock stayed within a minute of
both the monotonic clock and the network time. The claims work as before, and the operator's confirmation still skips the wait.

This is the "longer hold" of the table, chosen with its cost known: **clocks that are wrong together for 10 minutes after two-thirds of stake restart move the chain
time without bound.** It differs from the first version in four ways.

- Downtimes of up to 30 minutes do not wait at all.
- The period starts at the first live block, as the alert does, so operators get all of it.
- A step of the clock restarts the period, so a correction in the last second is not too late.
- It does not run if over a third of stake has measured that the clocks are wrong, so a rolling restart of less than two-thirds confirms nothing.

In the simulator, a halt of three weeks still holds 588 s after the fifth block, and has ended 20 s later. Four real validators, upgraded from 0.2.0
after a stop that exceeded their claim, reported the phase `resuming` and the alert's event each minute, and accepted payments 10 minutes after their start.

Claims travel in the replies to pings, of which a validator sends one a second. At 800 validators, hearing a third of them would have taken over four
minutes (computed), after a confirmation too. A waiting validator now pings at its initial rate of 64 a second.

## What remains

Briefly wrong clocks at a restart of a third of stake, faulty stake included, move the chain time by at most 31 minutes. That is about half the default window, so ids with the true
time still execute. A wrong clock at the genesis, or a confirmation of a wrong time by an operator or by steady clocks, has no bound. Letting timestamps advance by less than an interval
would remove a lead without a stop. It was left out, because the minimum step also limits the block rate.

## A short id window

In the [seventh trial](user-trials.md#seventh-trial), a halt of 260 s with restarts stopped payments for 10 more minutes. That genesis had an id window of 10 s, so a new process claimed
only 5 s of downtime instead of 30 minutes. The rule is as intended, and the runbook now states its dependence on the window.
