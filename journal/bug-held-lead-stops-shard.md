# After a halt with restarts while the chain time is ahead, a shard executes no payment

**Found by** a model that tested [the held time](bug-hold-restores-removed-lead.md) (second-core-1). No release had it.

**Symptom.** The chain time was 150 s ahead of correct clocks, and half of the validators were down for 110 s. Afterwards no proposal of the
others became final, and their shard executed nothing.

**Cause.** The running validators kept the lead in their held time, which the restarted ones had never known. They refused the proposals that restored it,
and to the running ones the chain time then looked behind.

**Fix.** Once a final block is at most a minute ahead of the network time, the held time falls to that block's or the network time at once. That is
the same condition on which a new process stops following its peers' claims.

**Test.** `running_validators_give_up_a_lead_that_a_halt_has_removed_for_restarted_ones` in the simulator. Without the fix it failed on 2 of its 8 seeds.

**Cost.** None.
