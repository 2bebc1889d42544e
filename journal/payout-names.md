# A payout has a name

**Problem.** Release 0.2.0 guessed a payout's identity from its content and its date. A daily payout that ran past midnight made
the next day's look paid. A row that two files shared, or that equaled an unrelated transfer, was skipped with exit status 0. Of 36
spreadsheet conversions, 13 were paid twice. Each fix had added a pattern for references, and each pattern also merged distinct rows.

Names had been rejected because a name has no age, so pruned history hides its payments. That holds, but the answer is to refuse.

## Finding a payout's payments

| Option | Assessment |
|---|---|
| Look up each row's id in every past window | Not built: 2.4 million look-ups for 100,000 rows and one day |
| Put the name in the reference | Not built: the reference belongs to the user, and the recipient sees it |
| Put a hash of the name in the payment id, and read the statement | Built. It also finds paid rows that the file has lost, which no look-up by row can |

The window's phase is 22 more bits of that hash. It also keeps a sender's second payout of an hour off the first one's pages.

## Concurrent runs of different versions of a file

No id that depends on the row alone is safe. These were worked through on paper:

| A row's id derives from | Counterexample |
|---|---|
| Recipient, amount and occurrence | `1200.49` and its rounded copy `1200` are both paid |
| Recipient and index among its rows | `[5, 7]` and `[3, 5, 7]` can pay 5 at the indexes 0 and 1. A corrected recipient is paid too |
| The `id` column | `000123` and its converted copy `123` are both paid |

So one file must win before any row is sent. The first row cannot be that lock, as in 0.2.0: its terms have no room for a digest of
the file, and the loser could not tell a copy, which must help and exit with 0, from an edit. A declined transfer has a provable
reference, moves nothing and is in no statement. It costs one block, and a declined event.

The lock is also the barrier between windows. A block's timestamp would not do once a chunk can be included late, but a shard's
chunks are ordered, so nothing of an earlier window executes after the lock.

A first draft hashed only the unpaid rows, which needs the statement before the lock. Hashing the whole file lets the statement
follow the lock. Rounds replace the count of declines in each id.

**Cost.** After an interrupted run, a changed file waits for the end of the window, because the first run may only be paused.
The lock has the mempool's lowest class, so a shard that is full of declines delays a payout's start.

## References

They no longer identify a row. A copy with converted references and next month's file under a reused name look the same, and
the name decides: both count as paid, with a warning. Without `--payout-id`, nobody has stated that, so references must be equal.

## Journals of earlier releases

Their payments have no name. The remaining rows get one that is derived from the journal, so that its copies exclude each other.
An equal debit since the journal's last check stops the run, since adopting it would be the old guess. Such a journal never
accepts a name: a finished one beside next month's file, and one that a rerun should finish, look the same.

## Amounts

`1,250` under `to,amount,reference` was read as the amount 1 on purpose, to allow numeric references. It now needs `1.00`. The
rule is no longer a pattern: the two fields are joined and parsed. It applies only if the last column may be omitted, since the
field count reveals every other split. Units in titles remain a list of words, so runs print the titles that they skip.

## Second readings, by kind

Two trials later, `11,12,5` under `to,amount,id` still paid 12.00, and each trial had found titles that the word list lacked.

| Fault | Options | Choice |
|---|---|---|
| A split amount | Thresholds on digits and column order, which had needed three fixes. Or try every run of fields around the amount as one number | Every run. Splitting into k + 1 fields hides only if k fields are omitted, so one piece is always in the amount's column. Whole amounts beside numeric fields now need `.00` |
| A unit in a title | More words. Accept titles if amounts have decimals, which `in thousands` defeats. A flag for all titles, which a script would pass for ever. The exact text | The exact text. It deleted 181 lines and a dependency |

## No claims about history

`--unpaid-below-height` let the user state that a payout had no earlier payment, and a false statement paid again. Removing it
alone would end all payouts on a chain that 0.2.0 has pruned. The Python example's `--date` was such a claim too, and now only refuses.

| Lower bound of the statement | Assessment |
|---|---|
| A height in the name, as in `NAME@height-N`, before which no run sends | Built and removed. Scripts compute N at each run, and a rerun with another N and no journal paid every row again with exit status 0. That is the fault of a date in the identity. Comparing names in the journal caught it only in the wallet, and only with the journal |
| The first height of protocol version 3 | Chosen. A named payout refuses to run on an earlier version, so the bound holds for every name, and the user states nothing |

A run finds that height by binary search over verified blocks. Only a block of an earlier version raises the bound, so a node that
withholds blocks can cause a refusal, but no second payment. The retained history below the bound is still read for the payments of
earlier releases.

**Cost.** A chain that prunes history of version 3 and has no archive cannot start a payout. No default prunes, and the refusal names
the height from which history is needed. If the blocks around the upgrade are pruned too, it names height 1, as it cannot prove a later one.

In one trial, a `localnet` of 0.2.0 pruned blocks 1 to 1,024 and was upgraded near height 1,700. The wallet refused a named payout before
the upgrade. Afterward it and the Python example each paid a new one, and nothing in reruns without a journal. The model test passed
32 seeds, with 380 runs before the final ones: 129 paid, 73 were killed, 54 were refused for pruned history and 124 were otherwise refused or declined.

A finished payout of 0.2.0 under a new name equals next month's payroll, and was paid again. Its ids have the sender's phase, so
its debits are recognizable without guessing from time. A named payout now refuses rows that equal one, and a reference of their own
resolves that. Ignoring references would refuse every fixed salary for ever. So a copy with converted references, under a name and
without its journal, still counts as new, and so does one whose payments are pruned.

## The journal keeps only proved payments

Version 3 first recorded every attempt before sending it, as its predecessors had to. The locks make that needless: within a round
a rerun uses the same ids, and afterward the statement has them. Python never had a journal. The wallet's is now a cache of
credits and a checked height, and attempts survive only in the reader of earlier versions.

## Other spellings of a name

Without its journal, `Salaries 2027-01` paid every row of `salaries 2027-01` again.

| Option | Assessment |
|---|---|
| Treat both as one payout | Two payouts `a` and `A` with equal rows would skip the second with exit status 0 |
| Allow only lowercase ASCII | Simplest, but it refuses most names that a clerk would write |
| Prefix, phase and locks from the folded name, and row hashes from the exact one | Chosen. Each spelling finds the other's payments and locks, and matches none, so the existing refusals apply. The check in the journal is gone |

`casefold` keeps `Kasım` apart from `KASIM`, and capitals often lose their accents, so folding also drops those. Names with unassigned
characters are refused, since two versions of Unicode could fold them differently. Punctuation still separates names: without it
`2027-1-11` would refuse `2027-11-1`. With a probability of 2^-16 two spellings act as one payout, which pays nothing twice.

## An amount that continues in a text

`120,12,50 salary` has two readings: a person reads 12.50, and `12,50;salary` is one wrong separator. So the adjacent word of a text
counts like a field, on both sides, if the amount is whole and the digits after the comma can be minor units or thousands.
`2027-01 salary`, `2027 bonus` and `13th salary` pass, and `100,3 days` needs `100.00`. An amount with a decimal point beside a text is
read as the header says, even in `salary 1,250.00`: it has the form of `invoice 17,950.50`, which spreadsheets export.

That exception was a wrong payment: `salary 1,250.00` paid 250.00. And only some characters ended a word, so `12,50salary` paid 12.00.
Now there is one search. It joins each run of fields around the amount, whole or with only the adjacent digits of the outer two. Digits
that `-`, `/`, `:` or `.` join stay together, so `2027-10,950.50` and `BP95-1,950.50` pass.

**Cost.** `invoice 17,950.50`, `INV-17,950.50` and `12,13th salary` are refused too, as they have the same form. The documented order of columns is
unaffected. Quoting every field of the row is the way out, since the [sixth trial](user-trials.md#fixes-after-the-sixth-trial).

## An unnamed payout that is rerun under a name

A finished payout of 0.1.0 or 0.2.0 is paid again if its journal is lost, it gets a name, and its references were converted or its
payments pruned. No rule can refuse only that. After a payment with the reference `2027-01`, the row with `Jan-27` and the row with
`Feb-27` differ only in what their text means. After pruning, a sender who paid and one who did not have the same retained history.

| Rule | Assessment |
|---|---|
| Refuse a row with the recipient and amount of an old payment | Refuses every fixed salary for ever |
| Refuse if history before the upgrade is pruned | 0.2.0 kept one day by default, so most upgraded chains could never pay out again |
| Either, with an option that states that the file is new | Every payroll would need it for ever, so it would say no more than the new name does |
| Either, for some weeks or until the first named payout | Matches on time or on other payouts, and a later rerun still pays |
| Normalize references | The patterns of 0.2.0, which missed 13 of 36 conversions |
| Refuse equal recipient and amount, unless the old payment's reference is in the file too | The converted copy and next month's file both lack it |
| Require the name in each reference | An old file with the reference `2027-01` passes under that name |

So the rule stays: a name is the user's statement that the payout is new, and the old command, which has none, is refused. That refusal
was at fault, because it advised only a name. Both programs now say that an old file needs its journal or the removal of its paid rows.

## Measurements

Release builds, 100,000 rows, `localnet` with 4 validators and 2 shards, a new network for each run. The nodes and the wallet were
pinned to four cores of a shared 32-core machine with a load average of 38 to 57. The versions alternated.

| Run | 0.2.0 | With names |
|---|---|---|
| First | 11.5, 10.3, 11.7 s | 11.3, 13.0, 11.9 s |
| Rerun | 3.0, 2.4, 3.3 s | 3.6, 3.0, 3.0 s |
| Rerun without the journal | 5.5, 5.9, 6.6 s | 4.7, 5.4, 5.1 s |

The lock adds a block to the first run. A new payout reads the sender's whole statement, which `--date` used to bound: a dry run
took 4.6 s after 100,000 earlier debits, and 2.9 s without them (single runs, not pinned). An index of payment ids by sender and
phase would remove that cost, and is not built.

The model test passed 56 seeds, with 691 runs before the final ones: 216 paid, 198 were killed, and 277 were refused or declined. It failed
when Python ignored the lock's digest (rows paid twice), and when it ignored a payment without a row. Of 129 re-saved variants
of two payout files, none was misread.

Removing the attempts was timed in the same way, unpinned. At a load average near 130, first runs took 11.9, 12.8 and 13.0 s before and
14.0, 11.9 and 12.1 s after, and reruns 3.4, 3.2 and 3.0 s before and 3.1, 3.2 and 3.3 s after. At up to 228, first runs took 14 to 24 s
before and 17 to 26 s after. The model test then passed 64 seeds. None of 67 variants of a file gave a wrong amount or recipient.

The wallet's payout code did not halve. It had 2,257 lines in 0.2.0 and 2,313 with names and the word lists. Without those lists
and the attempts it has about 1,900, including tests. Reading files, reports and journals are half of that.
