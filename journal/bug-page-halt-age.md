# A reconnection reset the age of a halt

Found by a model that tested the status page in a browser.

**Symptom.** 45 s into a halt, a reconnected browser or a resumed node showed "Live", and then a halt of 0 s.

**Cause.** The page took a block's arrival for its finalization.

**Fix.** The age comes from the block's timestamp and the node's `Date` header, at every poll. Only in the phase
`resuming`, whose timestamps are old, does the arrival count.

**Tests.** `test_halt_keeps_its_age_after_a_reconnection` and
`test_resuming_chain_is_not_halted_despite_its_old_timestamps`.

**Cost.** A node whose clock is over 10 block intervals ahead of the chain time shows "No recent block", with that among
the causes. So does an observer while the chain resumes.
