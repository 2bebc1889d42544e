# A repeated `group rebalance` sent its transfers twice

Found by a model that tested the wallet.

- **Symptom.** Two runs, or a run after Ctrl-C, turned 400,000 and 0 into 0 and 400,000, and both printed "Balanced".
- **Cause.** Each planned from the current balances, which lack a transfer in a mempool, and used random ids.
- **Fix.** [Rounds](rebalancing-rounds.md). A failure after any transfer is an unknown outcome, and advises no payment id.
- **Test.** `concurrent_and_interrupted_rebalancings_send_each_transfer_once`.
- **Cost.** One more block, and one declined transfer of the lowest member, for each run that moves money.
