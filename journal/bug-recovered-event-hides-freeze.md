# The event `recovered` did not show that the account stayed frozen

Found by a model that tested the known limits.

- **Cause.** Holds keep a recovered account frozen, but the event follows from the transaction alone.
- **Fix.** The feed, under all SDKs, `basalt events` and webhooks, proves the account at that height and adds `is_account_frozen`. A receipt's text says that holds keep the freeze.
- **Rejected.** Another outcome in version 6 would put the flag into saved receipts and a node's own stream too, but every reader of outcomes compares with `applied`. Never unfreezing breaks existing recoveries.
- **Test.** `test_recovers_a_frozen_account_to_several_keys`.
- **Cost.** One past read for each recovery. The flag is absent if no node proves that state.
