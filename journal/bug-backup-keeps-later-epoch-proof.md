# A backup kept the proof of a change above its last height

**Found by.** A model that retested the storage fixes (recheck-store-2).

**How it showed.** After a restore of the whole network, observers with the backup's `genesis.epochs.json` stalled, and
`export` and `audit` called the resumed chain forged.

**Cause.** An export saved every proof that it had learned, including those of blocks that it had not copied.

**Fix.** It saves only the proofs and trusted hashes through its last height.

**Test.** `backup_has_no_proof_or_hash_above_its_last_height` in the `audit` tests.

**Cost.** None. A backup of an earlier release keeps its later proofs, which is harmless once it is extended past them.
