# A crash between an epoch proof and its block halted the chain

- **Found by:** a model that tested the core (fourth-core-2).
- **How it showed:** All validators were killed at the last block before a rotation onto a new machine, and one with 20% of stake did not return. The others stayed one block short.
- **Cause:** The proof is synced before its block, so the block survived only in locks and needed another vote of the old set. The proof had already revoked the old machine's key.
- **Fix:** Consensus takes the commit from a known proof that ends at the current height. A lock or a signer supplies the block, and nobody votes.
- **Test:** `finalizes_the_last_block_of_an_epoch_from_its_stored_proof_without_a_quorum` in the simulator, seen failing. The tester's script passes.
- **Failed attempt:** A collector also broadcast that commit. After a restore one block before a lost change, one validator that had missed its reset thus stopped all
  others (fourth-recheck-1). `sends_no_commit_from_a_stored_epoch_proof` was seen failing.
- **Cost:** One look-up of the next epoch in each poll. No format changes.
- **Limit (from reading the code):** If only the old machine has stored the proof, the others need a quorum without it, as a [rekeyed validator counts as stopped](../docs/changes.md#limits-of-one-step).
