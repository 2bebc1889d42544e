# Payouts prove their payments from lock pointers

**Problem.** Rust and Python each had a payout. A new one looked up one lock id for each hour of its sender's history, for
which a replica replayed a payment set: 0.1 to 2.5 s per hour. `--trust-statement` avoided that, and paid again if all replicas
omitted a debit. The comparison with the payments of 0.1.0 and 0.2.0 had the same weakness.

**Decision.** One library. It follows the sender's lock pointers, and reads the sender's records only in the windows that the
payout has locked. Heights before version 5 are scanned, which is slower than the old walk on an old chain, but needs no second
proof. Windows are read in ascending order, so the early stop at a lock's row count never depends on a later window.

**Older payouts.** Continuing unnamed payouts took three journal formats and derived names. Refusing them needs only their
headers. The comparison of unpaid rows with earlier debits stays, now on verified transactions: without it, a user who names an
old file would pay it again.

**Restarts.**

| Option | Assessment |
|---|---|
| Drop each payment above the restart's height | A payment that is debited below it and credited above it stays paid at another height, and the checked height needs a correction |
| Drop the whole journal | Right, but needs history that may be pruned |
| Drop whole records above the height, and check the block of the last one | Chosen. The block also reveals the losing branch of a fork, after which everything is proved again |

The next record then repeats all payments and replaces the earlier records (`is_complete`), so a later run needs no memory of
what was dropped. Journals of version 3 take the same path.

**Unconfirmed results.** An interrupted run kept its outcomes if no node answered, and so reported an undone row as `credited`.
It now reports all rows as `unknown`. That loses nothing, because the journal keeps the proofs.
