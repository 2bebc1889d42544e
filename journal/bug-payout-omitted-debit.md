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
fix for those who trust a replica. An edited file after an interrupted run reads up to one window of chunks.

The fault model fails on f7f48a3, run without the options that this release lacks: a row is paid twice on the chains of 0.1.0 and of that release, and
on the chain of 0.2.0 the results call an undone payment `credited`.

## Open

Both cases need every replica to omit the debit, and also a credit that cancels it in the proved balances.

**With `--trust-statement`.** The option replaces the proof, and the table above has every cheaper proof that was tried. Removing it would leave
an old sender only the slow start. `rerun_that_trusts_statements_pays_nothing_although_every_node_omits_the_debit` shows it.

**Payments of 0.1.0 and 0.2.0** have no locks. `repeats_no_payment_of_an_earlier_release_although_every_node_omits_the_debit` shows it.

| Attempt | Result |
|---|---|
| Read every verified chunk of the sender's shard instead of its statement | Built in the wallet, where it passed that test. 775 heights with 289,000 transactions took 2.0 s, and the statement 0.25 s (one busy machine, dev profile). That is 4 minutes for each day of the chain's age, or 23 hours for a year (computed), in every run with an unpaid row: an old wallet can still pay after the upgrade, and an edited row has other suspects. Jobs would skip it with `--new-payments`, which also turns off the refusal of converted references, a fault that needs no lying node. Not landed |
| Bisect the proved nonces | Not built. It finds the payments of 0.1.0, but a payment id of 0.2.0 leaves no trace in the account |
| Look up the ids that 0.2.0 derives from the file | Not built. It needs each row in each window, and those ids depend on the reference, so it misses converted files, which the comparison exists for |
