# A halted node served the ledger of a replaced branch

- **Found by:** a model that tested storage and recovery (second-store-1).
- **Symptom:** An observer that a restore of the whole network had missed halted with `conflicting_commits`, and still answered
  `credited`, with a valid proof, for a replaced payment if the read had `min_height`.
- **Cause:** The halt stopped only the protocol, and such a read needs no barrier. Unconfirmed restored blocks were withheld only
  from the protocol's peers.
- **Fix:** `Node::may_have_replaced_blocks` covers both states. The gateway checks it before and after each ledger request and peer
  query, and for each page of an event stream. Diagnostics and `/local/v1/` stay available. A halt as a duplicate process or an
  outdated release casts no doubt on the blocks, so those nodes keep serving them.
- **Tests:** `crates/node/gateway/tests/api/replaced_blocks.rs`, and the process test
  `nodes_with_the_blocks_of_a_replaced_branch_stop_only_themselves`.
- **Cost:** A restored node serves no read or export until validators with over two-thirds of stake have confirmed its blocks.
- **Before the halt:** A missed observer answered from its replaced blocks until it saw the other branch, and without end after a change. Each observer that
  starts with blocks now runs the [check of a restored head](bug-restore-of-another-branch.md), for which one validator's answer suffices
  (`starting_observer_answers_no_read_until_validators_have_no_other_block`). It costs one block from each validator. A restarted observer that reaches no
  validator serves no read, so `export` has `--node`, which reads `/local/v1/`
  (`observer_that_reaches_no_validator_after_its_start_serves_only_an_export_of_its_disk`).
- **Open:** An observer that keeps running while it is cut off receives exactly what it would while all validators are down: nothing. It therefore either answers in both
  cases or in neither. The same holds for a missed validator until it reaches the others, also after its restart (fourth-branch-3,
  `missed_validator_that_reaches_no_peer_answers_no_read`). A check at its start was not built: the only surviving validator of a halt would serve no read. Step 2 of "Restoring a whole network" remains necessary. Expected to fail:
  `running_observer_that_is_cut_off_during_a_restore_answers_no_read`.
- **Failed attempt:** A lease. An observer that had heard from no validator for 7 s, which is less than restarted validators wait, checked its head again and refused reads until then.
  On real processes, 12 s after all validators had stopped, it refused the head, the blocks and the shards that the status page shows. `audit`, `trial-balance --height` and `export` all
  failed, and all passed without the lease. That broke three promises about halts after each power loss of the validators, to cover one skipped step of a disaster recovery.
  A longer lease only delays those failures, and a faster restore defeats it.
