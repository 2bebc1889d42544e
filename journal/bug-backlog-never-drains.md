# A backlog after a halt does not drain

**Found by** a model that tested under stress (stress-3). **Open;** no fix has been tried.

**Symptom.** After a halt of 30 s, a load that had taken 75% of the CPU time kept over 400,000 transfers pending.

**Cause.** Keeping the backlog costs the spare time: replicas resend every waiting transaction every two blocks, and check each refused retry against the state.

**Test.** `forwarding_does_not_grow_with_a_backlog` in the simulator, expected to fail. It shows the first cause only.
