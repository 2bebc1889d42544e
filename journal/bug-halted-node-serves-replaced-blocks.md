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
- **Limit:** A missed node that has not yet seen the other branch cannot tell it from a halted chain, and answers a read with
  `min_height` until then. Step 3 of "Restoring a whole network" remains necessary.
