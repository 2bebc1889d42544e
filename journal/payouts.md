# Payouts on payment ids

The sections on identity, ids, repeats and references describe 0.2.0. [payout-names.md](payout-names.md) replaces them.

**Problem.** Five guards protected a payout: its journal, the journals beside it, a per-user registry, the
sender's statement, and nonces derived from the whole file. They still failed in three ways. Next month's
identical file printed "2 credited" and paid nobody. A copy whose references a spreadsheet had converted was
paid twice. Two files with 500 common rows, run at once, made 1,000 payments. None of the guards knew which
payout a file was.

## Identity

| Option | Assessment |
|---|---|
| A hash of the file | Not built: it changes on re-saving, and is equal next month |
| A name, such as `2027-02` | Not built. A name has no age: once the history is pruned, a rerun without its journal looks like a first run and pays again |
| A date | Built. It separates this month from the last, and it also says how much history must be read. If that history is gone, the run refuses |

Dates are in UTC, because machines in two time zones would otherwise disagree on which payments count. A second
payout on the same day needs `--allow-repeat`, which salts the ids.

## Ids

An id lives for one window, and a payout may be rerun for days. Rounding the creation time down to a multiple
of the window gives all concurrent runs the same id, and the ledger ends it exactly when the next one starts. So
at most one id of a row can execute at any time, and what earlier windows paid is final before a run reads it.

| What an id derives from | Assessment |
|---|---|
| The exact row | Not built: a converted reference gives a new id |
| Recipient and amount, with slots filled like an open-addressing hash table | Not built. Files `[x, y]` and `[y]` can put `y` in two slots, unless each slot waits for the previous one: one block per row |
| Recipient, amount and a normalized reference | Built. A converted copy conflicts in the ledger, while `salary 2027-02` remains a new payment |

The normalization knows numbers, dates with English month names, and damaged accents. A reference that a person
rewrites is a new payment. A decline uses its id, so the id also counts the row's declines in the window.

Earlier windows could be read with proofs, one look-up per row and window: 2.4 million for 100,000 rows and a day.
The statement takes one pass, and also shows nonce transactions, manual transfers and lost references. Its
entries are proved before a row counts as paid; its completeness is not.

## CSV input

The parser appended text after a closing quote, and the reader ignored trailing empty fields and unknown columns.
Each of these paid something else than the file meant. Rows must now have the header's field count. With that
rule, two rows that stray quotes join leave a line feed and a whole row's separators in one value, which is
refused too. A list of dangerous column names would never be complete, so payouts list the harmless ones.

367 re-saved variants of the six CSV inputs found one more misreading: `east.` and a full-width `east` became
separate regions. Amounts with an exponent stay refused, because spreadsheets round them.

## Measurements

Single runs, dev profile, `localnet` with 16 validators and 4 shards, on a shared 32-core machine with a load
average near 44.

| Run | Result |
|---|---|
| Payout to 100,000 distinct recipients | 25.0 s, with 10.9 s of CPU. With nonces it took 16.0 s and 3.1 s |
| 1,000 equal `basalt transfer` commands, 60 at a time | 1,000 successes and 1,000 payments; median 1.96 s, p99 2.11 s |

### Why large payouts were slow

The first guess was the proved look-up of every open id in each block. The blocks showed another cause: all rows had the
window's start as their creation time, so each chunk's ids were scattered among all earlier ones. A witness grew from 100 to
243 bytes per row within one payout. Worse, all senders shared that millisecond. A later payout in the same hour touched
a stored page of the payment set with nearly every row, and a chunk reads at most 64 pages.

Consecutive payouts of 100,000 rows from one shard, release build, 1 million accounts, load average 30 to 55, single runs:

| Design | Earlier rows in the shard | Time |
|---|---|---|
| File order | 0; 200,000; 400,000 | 15.4 s; 64 s; stopped after 100 s, at 145 rows per block |
| In the order of the payment set | 100,000; 300,000; about 500,000; about 600,000 | 15.9 s; 34 s; 53 s; 69 s |
| That, and windows whose phase is the sender's number | 0; 100,000; 200,000 | 16.5 s; 14.7 s; 14.1 s |
| The same, as the first sender's second payout | 300,000 | 17.7 s |

Both changes are built. A sender's further payouts in one hour still cross its own earlier pages once. What remains is
2 s for the read barrier and a steady 7,860 rows per block. That figure does not vary with the witness size, so it probably
comes from the mempool's estimate for old ids; this was not confirmed.

## A node that omits a debit

The ids of earlier windows exclude nothing, so a copy without its journal was paid again if the one node that it asked left
debits out of the statement.

| Option | Result |
|---|---|
| Prove the earlier ids absent from the payment set | The set prunes them 512 to 1,026 chunks after their window |
| Check the entries against two proved balances | A node can omit a funding credit together with the debits that spent it, which is the usual payroll |
| Merge the statements of several nodes | Safe, but any one node can stop the payout with a debit that has no proof |
| Require equal lists from a majority of replicas | Chosen. It reads the statement up to 12 times, in parallel |

## When a repeat ends

`--allow-repeat` first counted a repeat as finished once every row of the file was credited. A rerun then paid everything
again after a failure to write the results, or after a declined row was corrected or removed. The journal now records that a run
succeeded, and only that ends a repeat.

## Concurrent copies with and without references

Ids hashed the reference, so a copy without that column had other ids, and two simultaneous runs both paid.

| Option | Result |
|---|---|
| No reference in the id, all slots at once | Unsafe: `[x, r]` and `[r]` can pay `r` in slots 1 and 0 |
| The same, one slot at a time | Safe, but 10,000 invoices of one amount to one recipient take 10,000 blocks |
| One shared first slot that selects the method | Built. A group takes two rounds, and only groups with and without references are serial |

A model test interleaves each file of 3 rows with each copy that has lost references, 100 times. Its first version also paired
`["", b, c]` with `[a, "", c]`. Those pay 4 rows, as consecutive runs do: they equal two different files with two common rows.

The "paid now" counts of concurrent runs overlapped because the expiry is the only free field of a row's transaction. Runs whose
common rows are all equal in every byte still cannot see each other.

## The limit of 7,860 rows a block

The mempool charged each row a whole path of the payment set, and lists 1.25 times 4 MiB of candidates: 667 bytes for each of
7,860. Ids with one creation time share that path, so it is now charged once.

The client's window was the next limit. These are single runs of 120,000 distinct recipients in one other shard, with a debug
build, 4 validators, 2 shards and a load average near 70. The first three blocks of both have 12,288 rows together.

| Pending transactions | Blocks | Rows in each later block |
|---|---|---|
| 16,384 | 15 | 4,096 to 12,288 |
| 28,672 | 12 | 12,288 |
