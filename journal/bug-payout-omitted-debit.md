# Replicas that omitted a debit made a payout pay again

**Found by.** A model that reproduced the known bugs (known-2).

**Symptom.** Two of three replicas outvoted the one that listed the debit. One lying node sufficed if the other was unreachable.

**Cause.** A run took its earlier payments from the sender's statement, whose completeness has no proof.

**Fix.** Every run proves its payments from the payout's locks. A window without a lock has none, a lock with the file's digest
gives every id of its round, and the verified chunks after any other lock give that round's ids. The search starts at the
journal's height, the sender's opening or the upgrade, and ends at the first round whose row count is reached.

**Failed attempts.**

| Attempt | Why it fails |
|---|---|
| Merge the statements of all replicas, and use the locks only if one is silent | The first fix. All replicas of a shard can hold less than a third of stake |
| Check the statement against proved balances | A node omits the debit together with the credit that funded it |
| Find earlier runs from the current state | It keeps a key, nonces and balances. Payment ids leave no trace there after their window, so each window needs its own proof |
| Record each run in a nonce | It breaks programs that count the sender's nonces themselves, and 0.3.0 has recorded none |
| Prove only the latest windows | An older payout pays again |

**Test.** `rerun_pays_nothing_although_every_node_omits_the_debit` in both programs, and the fault model, in which all replicas lie.

**Cost.** A run without a journal makes a replica replay one past payment set for each id window of the sender's age. That is up to
[2.5 s for each hour](old-payment-ids.md) at the reference load, so hours for a year (computed). On an idle `localnet`, a dry run
over 7 windows of 3,600 blocks took 0.6 s instead of 0.2 s (dev profile, busy machine). `--trust-statement` therefore keeps the first
fix for those who trust a replica. An edited file after an interrupted run reads up to one window of chunks. The comparison with the
payments of 0.1.0 and 0.2.0 still needs one honest replica, because those have no locks and only every chunk of their time would prove it.
