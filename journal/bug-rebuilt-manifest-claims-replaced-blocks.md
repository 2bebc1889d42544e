# A rebuilt manifest claimed blocks of a replaced branch

Found by a model that followed the runbook, as one failure of `verify`.

**Symptom.** An export was killed, the network replaced the blocks that it had not committed, and a later export ended below the
last of them. Once `manifest.json` was lost too, `verify` failed.

**Cause.** The rebuilt manifest ended at the highest stored block.

**Fix.** It ends before the first block that has another parent. The store cannot delete single records, and later exports overwrite them.

**Test.** `a_rebuilt_manifest_omits_the_uncommitted_blocks_of_a_replaced_branch`.

**Cost.** A rebuild reads the blocks from the newest base on.
