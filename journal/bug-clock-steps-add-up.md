# Clock steps that all validators shared added up

**Found by** a model that retested the known limits (known-5).

**Symptom.** 100 steps of 40 s moved the chain time 3,993 s ahead for good, so that new payment ids were too old.

**Cause.** The time guard raised its reference to each accepted time, so the limit of a minute applied again from there.

**Fix.** Once a process has measured the time, its reference rises only by a millisecond each second, for drift, or to a chain time
that is over 80 s beyond it. No running validator prevotes such a step by itself, so it shows a confirmation or a restart.
Following any step that a third of stake claims was rejected, because faulty claims could then make small steps add up again.

**Test.** `small_steps_of_all_clocks_do_not_add_up` in the simulator.

**Cost.** Corrections of slow clocks that total over a minute during one process need a confirmation of the time. Each restart
still permits a step, because [no rule can tell it from downtime](chain-time.md#restarts-second-attempt).
