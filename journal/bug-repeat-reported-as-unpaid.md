# A repeat reported "no effect" for an order that paid

Found by models that tested the SDKs, the wallet and the signers.

- **Symptoms.** A repeat was `rejected` under a freeze, a wrong key or a failed signer, and its first attempt then executed. The rerun of a paid command exited
  with 1 without its key, or once its hold's transaction was pruned. `get_order_status` called an order `unpaid` that a successor had paid, and `renew_order` paid it again.
  `hold create` advised a successor, from which it derived another expiry. A frozen co-signer that no leg debited rejected an order.
- **Cause.** `pending` counted as proof, only the first id was looked up, and every error outside the SDK was a rejection.
- **Fix.** [One function](order-verdict.md) decides. Every wallet command passes its checks and its keys through `send_order`. A settlement finds the terms of an ended hold
  through the holder's statement. The wallet prints the first id, and accepts a hold that an earlier id of the order placed.
- **Tests.** `orders.rs` of the SDK, and `test_order_faults.py`, which repeats six commands under nine faults after two kinds of interruption.
  `failed_signer_does_not_deny_an_earlier_execution` expected `Rejected` for an id whose stored attempt it then executed. It now expects unknown, and then the receipt.
- **Open.** A settler whose token excludes the holder cannot read a hold whose transaction no node retains. It gets an error that says so, and exit status 3 with an id.
