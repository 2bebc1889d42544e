# A kept payment's receipt was called invalid after a restart

**Found by** a model that tested a restart from a backup that predates key rotations.

**Symptom.** `receipt verify` and the SDKs said `the aggregate signature is invalid` for a receipt below the restart's height.

**Cause.** The verifier skips the epoch proofs of a replaced branch. The wallet and the binding then added all of them again, without that filter, to learn the receipt's currency.

**Fix.** All three call `SavedReceipt::extend_spec`. It costs nothing.

**Test.** `kept_receipt_adds_no_epoch_that_a_restart_has_replaced`.
