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

## What remains

Validators with over two-thirds of stake that start with wrong clocks, and keep them for 15 s or meet a faulty proposer, still move
the chain time. So does a wrong clock at the genesis. Letting timestamps advance by less than an interval would remove a lead of 2 hours in 2 hours without a
stop. It was left out: new ids would be too old for as long as with a stop, and the minimum step also limits the block rate.
