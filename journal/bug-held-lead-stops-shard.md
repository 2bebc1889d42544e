# After a halt with restarts while the chain time is ahead, a shard executes no payment

**Found by** a model that tested [the held time](bug-hold-restores-removed-lead.md) (second-core-1). No release had it.

**Symptom.** The chain time was 150 s ahead of correct clocks, and half of the validators were down for 110 s. Afterwards no proposal of the
others became final, and their shard executed nothing.

**Cause.** The running validators kept the lead in their held time, which the restarted ones had never known. They refused the proposals that restored it,
and to the running ones the chain time then looked behind.

**Fix.** The held time falls to the chain's or the network time [once the quorum keeps dating blocks below it](bug-held-lead-of-a-minority.md).

**First attempt.** It fell once a block was at most a minute ahead of the network time. That missed larger leads, and [forgot halts](bug-old-block-hides-halt.md).

**Test.** `running_validators_give_up_a_lead_that_a_halt_has_removed_for_restarted_ones` in the simulator. Without the fix it failed on 2 of its 8 seeds.

**Cost.** None.
