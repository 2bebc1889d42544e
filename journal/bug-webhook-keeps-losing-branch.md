# After a fork, a webhook receiver kept the losing branch's credits

**Found by** a model that tested the relay across a restart with `--after-fork`.

**Symptom.** The relay announced the restart's height, 69. The receiver kept a credit of height 10 that the ledger never paid,
and never got the kept one of height 9.

**Cause.** The branches of a fork differ below the restart's height, which the cursor and `ChainRestarted` ignored. Both
branches' messages also had the same ids.

**Fix.** Both use `ChainSpec::find_shared_height`, which is unknown after a fork. `ChainRestarted` then has height 0. The
relay refuses its cursor until `--undo-above` names a height below the fork. Heights through such a restart get new message ids.

The first plan was a block hash in the cursor. In the failing run, however, the relay had kept running, and had gone on from
the losing branch to the kept one, so its last hash was a kept one. A sample of earlier hashes can miss a short branch. The
cursor's format is therefore unchanged.

**Tests.** `after_a_fork_needs_its_height_and_delivers_the_kept_events_under_new_ids` and `no_height_is_known_to_be_kept_after_a_fork`.
The unit test of the cursor's own comparison became `data_counts_through_its_last_shared_block_and_after_a_fork_only_with_the_kept_one`.

**Cost.** A relay that saw only the kept branch needs the option too. One of 0.5.0 that is upgraded while it delivers a
height below an earlier fork's restart can repeat that block under new ids.
