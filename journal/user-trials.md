# Trials from the manual

A model that wrote none of the code used the manual as a wallet team, a payroll clerk and an operator would. It read the source only
after it had found faults. All verdicts are model-labelled. Each trial ran once, on `localnet` with 4 validators, 2 shards and blocks
of 200 or 300 ms. Two networks had an id window of 20 s.

## Faults that were fixed

| Trial | Result | Fix |
|---|---|---|
| Finish a payout of 0.2.0, then pass the `unnamed-…` name that the wallet prints, without the journal | All rows paid again, exit 0 | The prefix is reserved |
| Open an account with `--shard 0`, and repeat it after the window with `--shard 1 --use-successor` | Two accounts | A successor of an opening needs the id to have expired under every registrar |
| `payout --results KEY_FILE`, `trial-balance --output KEY_FILE` | The secret key was replaced, exit 0 | No output replaces a key file |
| A secret key as the value of `--key`, `key show` or `SigningKey.from_file` | The error quoted it | Redacted |
| Restart all validators after 7 minutes, and pay at once | A fresh id was "too early", and a generated one was dated at the halt | [Nodes wait for the step](chain-time.md). After a halt of 2 hours they were ready in 23 s instead of 7, and both payments had the right time |
| The titles `Amounts in euros` and `Payroll (USD k)` with `--currency USD` | Read as dollars | Currency names of ISO 4217 and scale letters are refused. This remains a list of forms |
| Repeat an order without `--use-successor` after its successor has paid | "Never used", which invites a new id | The answer names the successor as the only way |
| Next month's file beside last month's journal, without a name | Refused, but the message named only the row's id | It names the reference too |

## Trials with the expected result

| Kind | Trials |
|---|---|
| Names | Trailing space, carriage return and empty name: refused. Another case: a new payout, as documented. Two names on one file and journal, then the first again. Another sender with that journal: refused |
| Rows | Ids that lose their zeros, `--ignore-column id` after a run with ids, ids that differ by a space, an unknown `Order ID` column, a row to the sender, no rows: all refused |
| Kills and concurrency | 3,000 rows in 50 groups of equal ones. Five pairs of shuffled copies under a kill timer, of which two runs were killed, with a deleted journal. Then the file and a copy with one more row at once, and again in the next window. The balance fell by exactly 3,001 |
| Journals | Truncated, lost, and the CSV file as the journal. A finished one of 0.2.0 with and without a name. `--unpaid-below-height` in the future: refused |
| Upgrade | A 0.2.0 payout of 20,000 rows was killed with 5,549 paid. After the upgrade, two copies of its journal ran at once. The balance fell by exactly 20,000 |
| Two programs | The Python example and the wallet at once, with the name in NFD and NFC and differently saved files: paid once |
| Amounts | 47 small files with split amounts, units, signs, exponents, repeated headers, totals and stray quotes. Apart from the two titles, each was refused or read as its header says |
| Saved files | 66 variants of one file. None was misread; `9.5050E+02` is refused |
| Ids | Three concurrent workers with `--use-successor`, and one a window later: paid once. Other terms: a conflict. UUIDv4, nil, 7 minutes ahead, in seconds, upper case, cut check digits, the recipient as the sender: right in the wallet, and where tried over HTTP and in Python |
| Python amounts | A float, a bool, a string, zero, negative and 2^64: refused |
| Keys | A secret as `--public-key`, and a public key file as `--key` or `--new-key`: refused |
| Statements | 12 malformed, reversed, future and mixed periods |
| Outdated observer | With only a disconnected observer listed, `trial-balance`, `balance`, `statement` and `payout` failed and named the read barrier |
| Backups | Each of 9 files deleted, halved and overwritten in the middle. `export` repaired 25 cases, and refused the two corrupt manifests. Another chain and a lower height: refused. A backup of 0.2.0 was extended, and 0.2.0 then refused it. A restore into a new observer home succeeded |
| Retention | A new backup of a network that had pruned its genesis state was refused, and worked with `--skip-history` |
| Old binaries | 0.1.0 and 0.2.0 exited on an upgraded home, and changed no file |
| Clocks | All validators restarted 2 hours ahead for 12 s: the chain time did not move |
| Declines | A payout took about 1 s beside 5,000 declines a second on its shard. The shard refused nothing, so a full mempool is untried |

Not reached: the network with a retention of 128 blocks still had every statement entry at height 968, so no payout met pruned
history.

## Left as it is

The first three were fixed later: public keys got a prefix, the id always selects the registrar, and
[named payouts recognize earlier ones](payout-names.md#no-claims-about-history).

| Observation | Reason |
|---|---|
| The digits of 1 in 16 unprefixed secret keys pass as `--public-key` | No test can tell them from a public key. A marked public key would break every stored one, and new secret files are marked |
| Concurrent openings under one id with different `--shard` open two accounts (reproduced) | Two shards cannot exclude each other without a further transaction for each opening. Both accounts have the owner's key, and the default shard is safe |
| A payout of 0.2.0 is paid again under a new name without its journal | It equals next month's identical payroll. Refusing it would be matching on other payments again |
| A reused name with other references pays nothing, warns and exits with 0 | It equals a copy whose references a spreadsheet has converted |
| A period that ends before the first block has the genesis balances | The genesis has no time, and those are the balances before any entry |
| `verify` passed with four overwritten bytes in the log of a mostly idle shard | An empty chunk follows from its block, so its record is not needed. A restore of that backup succeeded |
| `network.json` is absent while `localnet` resumes | Test networks only; commands fail without an effect |

## Second trial

Another model repeated the exercise with new variants, on two networks of 4 validators and 2 shards. One had blocks of 100 ms, an id
window of 20 s and a retention of 64 blocks. Logs are pruned in segments of 1,024 records, so its statements started at height 1,053
once it had passed that height. Verdicts are model-labelled, and each trial ran once.

| Trial | Result | Fix |
|---|---|---|
| On pruned history, lose the journal of a payout whose payments are still retained, and follow the refusal's advice | It advised the current height as `--unpaid-below-height`, on a condition that reads as true if every run had used the lost journal. All rows were paid again, exit 0 | Both programs name the first retained height, and no height if nothing is reported as pruned |
| `payout --journal KEY_FILE`, where the key has no final line feed | It counted as a torn first record and was replaced, exit 0 | A torn first line must start like a record |
| The titles `Payroll in CA$` and `Payroll in lakhs` with `--currency USD` | Read as US dollars | Refused. This remains a list of forms |
| `snapshot verify` without the block log, in six concurrent loops | 34 of 809 runs aborted without output. After the error the runtime dropped a task while another still polled its `RemoteHandle`, which resumes a panic | The handle is polled only after its task has been joined. Other commands of the audit crate share that helper |
| A backup loses both `manifest.json` and one shard's directory | It continued with the other shards, exit 0 | Without a manifest, each command requires the shards that it asks for, all by default |
| `11,12,50` under `to,amount,id`, `11,1,250.00` under `to,reference,amount`, and `11,12,50€` and `11,1, 250` under `to,amount,reference` | Paid 12.00, 250.00, 12.00 and 1.00 USD | Refused. The cost is that a numeric id or reference of up to three digits before an amount such as 950.50 needs another column order or semicolons |
| `--results` or `--output` names an existing journal | It was replaced | Refused by its first bytes, as a key file is |

| Kind | Trials with the expected result |
|---|---|
| Pruned payouts | A finished one with its journal: nothing sent. Without the journal, as a dry run, with a pruned `--unpaid-below-height`, with an added row, and a new one: refused. The last two paid once with a retained height. Two names in one journal. A payout of 30,000 rows that was killed with 5,972 open attempts, whose history was then pruned: refused, also with the option |
| Pruned answers | A paid id in the wallet, over HTTP and in Python, also with `--use-successor`: unknown, and nothing paid. Statements, events, past balances and a trial balance named the missing history. An unused id two windows old was paid once by Python and the wallet |
| Full mempool | Beside 60,000 offered transfers a second on the sender's shard, with up to 139,908 pending and over a million refusals, payouts of 3,000 and 60,000 rows finished in 15 and 22 s. One with `--timeout 1` exited with 1, and its rerun without the journal paid. Each balance fell by exactly the file's total |
| Files | 21 other titles with units or currencies were refused. Of 34 files with unusual amounts, totals and quotes, those below remain |
| Keys | A public key as `--new-key` in upper case and with CRLF. A key file behind a symbolic or hard link as an output: refused |
| Backups | Five kills of a first export left a backup that verified. A lost store, and a lost manifest with lost blocks or a lost snapshot: repaired. `--skip-history` on an existing backup deleted nothing |

A wallet whose clock was 2 hours or 400 days ahead, or 3 days behind, paid one payout once. Not repeated: wrong clocks of validators,
upgrades and wiped replicas.

| Left as it is | Reason |
|---|---|
| `11,12,5` under `to,amount,id` pays 12.00 | The other reading needs both a missing id and a single decimal, and ids of one digit are common. [Fixed later](payout-names.md#second-readings-by-kind) |
| A payout that was killed, and whose open attempts are pruned, cannot continue without an archive | No node can show which rows are paid |

## Third trial

A third model used only the manual, and read the source afterward. It had three networks of 4 validators and 2 shards: one each from
the released binaries of 0.1.0 and 0.2.0, which it upgraded by the changelog, and a new one with an id window of 20 s. Verdicts are
model-labelled, each trial ran once, and payments were checked by balances.

| Trial | Result | Fix |
|---|---|---|
| A retry whose script inserts the current height into `NAME@height-N`, beside its journal | All 6,000 rows paid again, exit 0 | The wallet refuses a name that differs from one in the journal only in height or case |
| The same name with a zero-width space, or with `@height-` and no number | Paid again, exit 0 | Both programs refuse invisible characters and a malformed height |
| A retained payment of 0.2.0 under a name with a height, after heights 1 to 1,024 were pruned | The wallet's dry run would send it again. Python refused. As 0.2.0 pruned after a day, the wallet's check was off on any real chain, and any other error also turned it off | The wallet reads the heights below the name's down to the first gap, and fails on any other error |
| `prepare_opening` with the id of an opening that the SDK of 0.2.0 had sent | For 1 of 4 ids, "too old, and was never used". Within the window it would open a second account, and by the source so would Rust's `execute_batch` | Both look the id up under every registrar account. `prepare_opening` does so only on a chain that an earlier release started, because it costs a request for each opening |

| Kind | Trials with the expected result |
|---|---|
| Upgraded payouts | From each release: finished ones with and without a name, journal and references, and three of 30,000 rows that were killed with 0 to 18,432 paid. One ran from two copies of its journal at once. Each recipient got exactly 30,000. The journal of each release's Python example |
| Other upgraded data | Sent and unsent stored attempts of both Python SDKs. Four openings of the 0.2.0 wallet, repeated with their ids. A saved receipt of 0.2.0. Both backups verified, were extended and verified again. An audit from the genesis of 0.1.0 |
| Kills and concurrency | 30,000 equal rows, three kills with a deleted journal, then two wallets and the Python example at once, the last with shuffled rows and other references: paid once. A UTF-16 copy with semicolons and decimal commas: nothing sent |
| Files | 40 files with units, signs, split amounts, totals and quotes: each was refused or read as its header says. Ids without their zeros, and a removed `id` column: refused |
| Ids | Three concurrent workers with `--use-successor`, for transfers 2 and 200 windows old and for an opening: once each. Another sender, and upper-case, cut and empty check digits |
| Keys | 40 key files of 0.2.0, of which 2 needed the prefix. None of their public keys passed as a secret, nor did four forms of a new one |
| Statements | 10 malformed, reversed, future and past periods |
| Backups | Every file above 3 kB truncated: repaired. Another chain, and a lost manifest with a lost shard: refused. The old binaries changed no file of a new backup, and only `node.pid` of an upgraded home |
| Clocks | Wallets from 3 hours behind to 3 years ahead. All validators restarted 2 hours ahead: the chain time did not move |

| Left as it is | Reason |
|---|---|
| A payout of an earlier release, without its journal, under a name and with converted references, is paid again (reproduced for both releases) | It equals next month's payroll. The upgrade step finishes it with its journal, and the manual now says what to do without one |
| A name with another height, as in `NAME@height-N`, paid again where there was no journal | No longer applies: the height suffix has been removed, and a payout on pruned history needs an archive |
| Openings over plain HTTP from two registrar accounts open two accounts | Refusing that would be a new validity rule, which stored attempts of 0.2.0 break. No money moves, and both accounts have the owner's key. The API [refuses it now](old-payment-ids.md#openings) |
| One in 16 old key files needs a prefix for `key show` and `--new-key` | It is a refusal that names the remedy, and the file still signs |
| `localnet` under a clock that is 2 hours ahead moves the chain time | It confirms the machine's clock, as documented. `basalt node` does not |

## Fourth trial

A fourth model used only the manual, and read the source afterward. It had four networks of 2 shards and 4 or 8 validators: two upgraded from the
released 0.2.0, of which one had pruned its history before, a new one with a retention of 64 blocks, and one under `faketime`. Verdicts are
model-labelled, each trial ran once, and payments were checked by balances.

| Trial | Result | Fix |
|---|---|---|
| A paid name followed by U+FE0F, beside its journal, and in the Python example | Paid again, exit 0. A dry run also accepted U+034F, U+3164 and U+2800 | Both programs refuse Unicode's default-ignorable code points, and U+2800 |
| `STRASSE` for `Straße`, beside its journal | Paid again, exit 0 | Names are compared in lower case and then upper case |
| A rerun within the id window, after the blocks of its payments were pruned | Nothing was sent, but it ran into its timeout with "last node error: none" | The Rust batch's error names the missing proof. It still waits, because a later request can succeed |

| Kind | Trials with the expected result |
|---|---|
| Names | Of 25 variants, NFD was the same payout, and 13 with other invisible characters, spaces or cases were refused |
| Upgraded payouts | Finished ones of 0.2.0 with their journals, also after `--date` and `--allow-repeat`: nothing sent. Without the journal, under a name: refused, also in Python. Two of 8,000 rows, killed with 4 and 2,052 paid, were finished from two copies of their journals: paid once |
| Changes | Ten payouts of 6,000 rows ran during a change of a stake, a key and the currencies, and again without journals: paid once. So was one from before the change, after the sender's key was rotated |
| Pruned chains | On a new chain, a new payout and one without its journal were refused. On a chain pruned before its upgrade, a new one paid once, also without its journal, and both were refused once the pruning had passed the upgrade |
| Openings | Eight ids of the SDK of 0.2.0, of which two were unsent, through `prepare_opening`, both registrar accounts, the wallet and the stored attempt, before and after the change: one account each |
| Files | 58 dry runs with split amounts, titles, footers and units: each was refused or read as its header says |
| Midnight | 22 payouts of 2,000 rows, each from two concurrent runs, across midnight and with an id window of 30 s: paid once. The two days' statements added up |
| Wiped replicas | Three of a shard's four in turn, each as soon as the runbook's check passed: all 44,000 entries were listed. A rerun through only the restarting node sent nothing |
| Lagging nodes | An observer or a replica, paused for 5 s and then asked alone: 18 statements, 6 balances and 2 trial balances had the latest transfer |
| Backups | The first, a last and 12 random bytes of each of 9 files, and of 7 at once: `export` refused a corrupt manifest, and all other copies verified after it. With a shard's files deleted on every node, a restored validator and observer listed all entries, and the audit passed |
| Keys, dates and ids | Four forms of a public key as `--new-key`, and six malformed dates: refused. A paid id under the recipient, without check digits, in upper case and with another currency: no wrong answer |
| Events | `iter_events`, interrupted by signals 206 to 941 times in each pass, yielded the same 104,038 events as without them |
| Clocks | All validators restarted a year ahead and a day behind, and 44% of stake 2 hours ahead: the chain time did not jump, and reruns sent nothing |

| Left as it is | Reason |
|---|---|
| A dry run under a new name would send the rows of a 0.2.0 payout whose payments are pruned, or whose reference is in NFD or upper case | Documented. Nothing distinguishes it from a new payout |
| A name with another dash, a doubled space or quotes is another payout | The difference is visible. A doubled space is refused now |
| `11,12,50 EUR` and `11,1,250k` under `to,amount,reference` are read as 12.00 and 1.00 USD | The joined text is no valid amount in USD, so the row has one reading |
| On an upgraded chain that is pruned beyond the upgrade, the refusal asks for history from height 1 | The history since the upgrade would suffice, but no retained block shows its height |

Not tried: 0.1.0, successor ids of transfers, the status page, openings through Rust's `execute_batch`, and old binaries on an upgraded home.

## Trial of the runbook

A model that wrote none of the code performed the runbook's tasks from the manual and `--help`, on six networks on one machine, with 4 to 16
validators and blocks of 1 s. Five carried 20 transfers/s; the sixth came from the production set-up. Three started with a debug build, and the others ran
22413ff. Each task ran once unless stated, and verdicts are model-labelled.

| Task | Result |
|---|---|
| Add two validators, give one stake, replace one by the other, set a stake and a region, remove one | Each change took 33 to 40 s. Stake for a node that had not started was refused. A retired node was released after 16 s |
| Replace a quarter of stake among 4 validators, with approvals on three copies | Active. One copy alone was refused with the stake that it lacked |
| Rotate keys, delete the old ones and restart | Ready |
| Stolen key, with a new machine while the old home keeps running | The old node lost all peers at the activation, and the new one was ready after 2 s |
| Stolen key, with a copy that started first | The owner halted as a duplicate, and was ready 6 s after its restart with the new key. The copy lost all peers |
| Add a currency, issue it, and replace the treasury's key | Balances as expected; the old key was rejected |
| Allow and withdraw an observer; a malformed key | Connected after 2 s, and disconnected within 4 s. The node logged the line and kept its settings |
| `public_address`; twelve wrong `validator_addresses` corrected | An observer reached all validators within 9 s, one of them only by its announced address. No restart |
| Replace a disk; replace a machine, twice, once with only rotated keys | Ready after 2 to 3 s |
| Kill a replica, with `--repair-after-blocks 60` | Replaced within 70 blocks |
| All four replicas of a shard lose their disks, twice | The shard ran again within 7 s of their start. Restoring a backup to one of them returned its chunks to the others |
| All four are destroyed, with `--repair-after-blocks 40` | Four other validators ran the shard after 47 blocks, and a following backup had no gap |
| The replicas' disks, and all slices and endorsed chunks, are deleted | The shard ran from an observer 3 s after their start, with its whole history |
| Rolling restart of 12 validators; 46% of stake loses its disks | Each was ready after 2 to 4 s. The four steps resumed the chain |

Every load run credited all its transfers, and its exact balances matched. Four networks passed the audit from the genesis. The two that had lost a
shard's history passed it from a backup: one from the genesis, and one from the head.

No fault of the product appeared. The runbook lacked these steps:

| Gap | Fix |
|---|---|
| After a shard had recovered, `basalt audit` failed for its lost history, and only the recovery page said why. No step named an observer as a source | A procedure of its own |
| `validator join --rejoin` needs `--bundle`, and a second node on a machine needs `--api-listen` | Stated |
| A new port also needs `network.listen_address`, and so a restart of that node | Stated |

The upgrade ran once afterwards, from a debug build of de41d53 to a copy patched to version 4, with 8 validators, 2 shards and 50 transfers/s. Each
restart took 1 to 3 s, one of them back to the old binary. The outdated node halted at height 77, and its vote record then stayed unchanged; version 4 began at 78,
in a block without chunks. All nodes had the same 173 blocks, 1 s apart, all 7,630 transfers were credited (p99 2.4 s), and the successor's audit passed.
The runbook now states that the change needs five-sixths (77% was refused) although `propose` prints two-thirds, and that `approve` also signs for a node that runs the old binary.

Not tried: a fork, a wrong chain time, and the alerts themselves.

## Fifth trial

A fifth model used only the manual and `--help`, and read no source. It had a debug build, the Python SDK and networks of 2 shards and 4 or 8
validators. Verdicts are model-labelled, and payments were checked by balances. It found no wrong payment or answer, and no loss.

| Kind | Trials with the expected result |
|---|---|
| Names | In the wallet and in Python, NFD was the same payout, and 14 names that were empty or had invisible characters or outer spaces were refused. So was another case beside the journal |
| Reruns | 20,000 equal rows before midnight, again after it without the journal, and under the next day's name: once per name. A sorted UTF-16 copy with other references sent nothing. Changed amounts and ids were refused. Three concurrent runs paid an added equal row once |
| Pruned history | With a complete journal a rerun sent nothing. With an old journal, none, or an added row it was refused. With an archive, it paid only the added row |
| Successors | Six concurrent workers in both languages, and a retry one window later: paid once. So were 20 orders around the end of their window, with six attempts each. A pruned payment gave exit status 3, or its first outcome with an archive |
| Look-ups | A wrong sender, a mistyped id and cut check digits were refused by the API, the wallet, Python and the status page in Chromium |
| Upgrades | Payouts killed at 16,384 of 60,000 rows under 0.1.0, and at 1 of 6,000 under 0.2.0, were finished exactly. Both old binaries refused an upgraded home and backup, and changed no data |
| Files, keys and dates | 20 dry runs, three forms of a public key as a secret one, an opening repeated in Python and the wallet, and nine statement periods |
| Lagging nodes | 48 pages from a resumed validator were complete through their height. An observer 31 blocks behind, without validators, gave no trial balance |
| Backups and disks | Seven files each truncated, deleted and overwritten: `export` repaired 19 copies and refused two corrupt manifests. A wiped replica listed gaps from its first answer |
| Clocks | A year ahead, 3 hours behind, 50 minutes ahead, and a restart 2 days ahead: the chain time did not jump |

| Left as it is | Reason |
|---|---|
| A doubled space in a name, or another case without the journal, paid again | Fixed later: both are [refused](payout-names.md#other-spellings-of-a-name) |
| Without check digits, the API and Python report a paid id as unused under another sender | It is true of that sender. The wallet and the status page ask to check both |
| One of 64 passes of `iter_events`, with a signal every 0.2 to 3 ms, lost a block; two raised a `RuntimeError` of `threading` and continued | The lost block's exception was raised in the caller, after `next` had returned |
| One of three payments with a just replaced key was rejected after 19 s instead of 0.1 s | A signature that was sent must expire first |

With all validators paused, an observer took 24 s or more to refuse a statement with `min_height`. The period was irrelevant: suspended
replicas keep their connections, and each got its 8 s. A shorter timeout would also end slow reads from running replicas, so a stalled node now abandons
the peers that fail its probe. On real processes the refusal took 9.2 s from the moment of the pause, and 1.6 s later on. A retired
replica first added 8 s, because only members were probed.

A payout of 100,000 rows ran three times on the release build of 5c0b283, with 8 validators, 2 shards and 125,000 accounts on a shared machine:

| Cores for the nodes and the wallet | Load average | Payout | Rerun | Rerun without the journal |
|---|---|---|---|---|
| All 32 | 12 to 13 | 9.4, 8.2, 7.0 s | 1.7, 1.4, 1.1 s | 3.7, 2.7, 3.0 s |
| 4, by `taskset` | 210 to 224 | 9.2, 9.2, 10.0 s | 1.2, 1.1, 1.1 s | 3.5, 3.8, 3.6 s |

Not tried: the Rust SDK directly, `restore` with the new binary, the alert rules, the backup's service file and the warning about a full disk.

## Sixth trial

A sixth model used only the manual, `--help` and the SDKs' generated references. It had a debug build of d413dd2, a production network with four
currencies, and a test network with 4 shards and an id window of 20 s. Verdicts are model-labelled, and payments were checked by balances.
The faults below were open when it ended, and are [fixed](#fixes-after-the-sixth-trial). `A` and `B` are account ids, and `/` is a line break.

| Fault | Input | Result |
|---|---|---|
| Python drops a row between two quotes | `to,amount,currency,reference / A,10.00,USD," / B,20.00,USD,"` | Exit status 0, and B is unpaid. The wallet refuses the file |
| Both drop such a row if it lacks a field | The same header, and `A,10.00,USD,"Jan / B,20.00,USD"` | Exit status 0, and B is unpaid |
| The wallet takes a label in any column for a total | `name,to,amount,currency,notes / Ann,A,10.00,USD, / Bob,,10.00,USD,Total` | Exit status 0; Bob's row is listed as a skipped total. The amount must equal the sum above it |
| Some accents make a new payout | `wypłata` and `wyplata`; also `ø`, `đ`, and Arabic and Hebrew vowel marks | Paid twice, also beside the journal. So were `-` and U+2011 or U+2013, which look alike |
| Three errors quote a secret key | As `transfer --to`, as the account of `balance`, and as a surplus argument | The whole key is on standard error |
| No warning about the disk | A 36 MiB file system filled in 400 s | The nodes logged nothing before they stopped. The metric was right. A slower fill was not tried |

| Kind | Trials with the expected result |
|---|---|
| Amounts | 2,156 dry runs over column orders, separators and quoting; 640 of the files also ran in Python and 180 in the wallet. Two forms with a second reading were accepted: `1.250` KWD beside commas, tabs or pipes, as documented, and `,50` after text. Of 96 further malformed or unusual files in both programs, so were digits that form a date with the amount, as in `2027-01-1,250.00` |
| Ordinary files | 612 exported files and 66 variants in dry runs, and 48 files paid by Python: none was misread. 80 of the 408 with commas were refused, quoted or not, such as `INV-17,950.50`. Semicolons resolved all 80, and the amount as the first column 76 |
| Names | 31 of 42 pairs paid once in four combinations of program and journal; five of the others differ in punctuation or letters. 30 payouts of up to 3,000 rows, each with 13 runs under four spellings, concurrent and killed: all balances exact, and no exit status 0 before that |
| Openings | 12 ids with 26 attempts each, through HTTP, the wallet and Python and from all four registrars: 12 accounts |
| Mistyped ids | 158 payment ids and 84 transaction ids, executed and pending. With check digits each was refused, except that Python ignores the position of hyphens and finds the right payment |
| Successors | 12 openings and 12 transfers, 19 to 600 s old, with 16 attempts each: each executed once. If the window ends during the call, `--use-successor` exits with status 1, and a repeat succeeds |
| Rust SDK | Eight concurrent clients, a conflict, successors, a dropped future and repeats two windows later: the balance matched the receipts |
| Keys | 45 confusions of secret and public keys were refused |
| Backups | All four validators lost `data/`. After `restore --offline` and a vote reset, the trial balance was identical, and a payout's rerun sent nothing. `restore` refused two damaged backups, and `export` repaired them |
| Clocks | Five client offsets of up to a year paid once. With one, three or all validators 30 days ahead, or restarted 3 days ahead, the chain time stayed within 5 s |
| Full disk | A node stopped and named the file. With free space the network resumed, kept the last payment and passed the audit |

Not tried: files and homes of earlier releases, pruned history, midnight, `execute_batch`, the alert rules and the backup's service file.

### Fixes after the sixth trial

| Fault | Fix | Rejected or left |
|---|---|---|
| Rows inside a quoted field | Both programs refuse every field with a line break. The journals of earlier releases accept a space for one in a paid reference | Refusing digits on later lines misses `"Ann,A,10.00,USD / Bob",B,20.00,USD`. Counting separators was the rule that failed |
| A label in any column | A total has one label, and otherwise only the amount and the currency | `Sum,,10.00,USD` under `name` is still a total if the amount matches |
| Respelled names | Folding drops every character with a nonzero combining class, and maps 8 letters, the dashes and the typographic quotes to ASCII. Names that folded to ASCII keep their ids | Category Mn changes between Unicode versions and includes Indic vowels. Transliteration libraries differ between the languages. Other letters, such as `ɗ`, still make another name |
| Secret keys in errors | `basalt` refuses an argument with the secret prefix before parsing. Its errors, the API's and Python's redact keys, also those without a prefix and those in a CSV file | 64 digits cannot be refused, because a hash is a valid reference or name. Python's own `OSError` still quotes a key that is passed as the path of a network or payout file, except in the example |
| No disk warning | The node sampled hourly. It now samples every 10 s, and repeats the warning when the free space halves. On a 36 MiB file system all four nodes warned after 10 s | A period under an hour counts as an hour, so a start-up warns only if it takes 1/169 of the free space. After an idle day, a sudden fill warns at an eighth |
| `--use-successor` at the end of a window | The command looks the id up again. Of 20 ids from 200 ms after to 250 ms before that end, 13 failed before and none after | |
| Quoted rows were refused | A row whose fields are all quoted has one reading. That is the only way out that the message names, since it works for every column order and in both programs | `"12",50` is still refused |
| `salary ,50` | Unchanged. Neither program accepts `,50` as an amount, so the row has one reading | |

## Seventh trial

A seventh model used only the manual and `--help`, with a debug build of 2c072c6 and test networks of four validators. Verdicts are model-labelled,
and payments were checked by balances. The sixth trial's six faults no longer occur, and no row or order was paid twice under one name.
The faults below were open when it ended. `A`, `B` and `C` are account ids, and `/` is a line break.

| Fault | Input | Result |
|---|---|---|
| A Unicode line break in quotes hides a row | `to,amount,currency,reference / A,10.00,USD,"x<NEL>B,20.00,USD,y"`; also U+2028, U+2029, form feed and vertical tab | Both programs exit with status 0, and B is unpaid |
| NUL bytes hide a row | The same header and `A,10.00,USD,x`, with the following line break and row overwritten by NUL bytes | Both exit with status 0. A reference holds 64 bytes; the wallet also accepted 4,096 in `notes` |
| A row appended in another encoding vanishes | A UTF-16 file without a final line break, and then CRLF and a row in UTF-8, of even length | The wallet exits with status 0. The row becomes part of the last `reference` or `notes` |
| Errors quote a secret key with a damaged prefix | The key in upper case or without its first letter, as almost any argument; in upper case, also in the API | All 64 digits are in the error. So are those of a key without a prefix in `BASALT_NETWORK`, `--node` or `chain_id` |
| A secret key in the `id` column is printed | `to,amount,currency,id / A,1.00,USD,basalt-secret-key-2:…` | The dry run, `--json` and the Python example print it |
| A short halt stops payments for 10 minutes | Three of four validators lost `data/`. After a halt of 260 s, the runbook's vote reset and a restart | Blocks finalized, but the chain time stayed behind and no transfer executed for 10 minutes. The runbook expects that after 30 minutes of downtime. A plain stop of 90 s resumed at once |
| `--use-successor` outlasts `--timeout` | `--timeout 25` during those 10 minutes, with an id window of 10 s | The command tried 33 ids for 8 minutes, and then paid once |

| Kind | Trials with the expected result |
|---|---|
| Rows | 225 files in both programs, and 28 with titles, ignored columns or `--encoding` in the wallet. Besides the faults above, rows were also lost behind other control characters in quotes and an unclosed ISO-2022-JP escape. A row with only an amount, a currency and `Total` or `Sum` in any column is a total |
| Ordinary files | 612 exported files and 131 variants in dry runs: none was misread. 40 of the 204 with minimal quoting and commas were refused, and none of the fully quoted ones |
| Names | 49 of 50 pairs paid at most once in four combinations of program and journal. `ᾳ` and `α` are two names, as the derivation implies |
| Keys | 622 commands, 84 requests and 42 Python calls. Errors redacted the exact key, except for the known `OSError` |
| Disk | All nodes warned on three small file systems: 384 s before a load filled 36 MiB, 8 s after another writer began to fill 300 MiB, and after 110 s when idle on 200 MiB |
| Successors | 80 transfers, 12 openings and 12 rotations around the end of an 8 s window, with four runs each: all exited with status 0. Each transfer paid once, and each opening named one account |
| Midnight | 12 payouts with eight concurrent or killed runs each, in both programs: all balances exact |
| Pruned history | 17 payout runs paid nothing, and only the two with a complete journal exited with status 0. Three executed orders were `unknown`, and not paid again |
| `execute_batch` | 25 cases with concurrent clients, conflicts, dropped futures and failing journals: the balances matched the receipts. Two equal entries with one id are both `Credited` and pay once |

Not tried: files and homes of earlier releases, archives beside pruned nodes, production networks, other currencies and a disk that fills over days.

The sixth trial's fixes had covered only its inputs, so these cover each kind.

| Kind | Fix |
|---|---|
| Hidden rows | No field, title or header may have a control character other than a tab, or U+2028 or U+2029. A space in the file matches one in a reference that an old journal has paid |
| Mixed encodings | UTF-16 needs a final line break, which 8-bit text never decodes to. Between UTF-16 rows, an 8-bit row is found by the bytes of its account id; line break bytes would not do, because `上` has one. ISO-2022-JP is refused. Python reads only UTF-8 |
| Keys | Arguments and CSV fields with `secret-key-2:` in any case are refused, and help omits environment values. Errors redact runs of 40 or more hexadecimal digits, except transaction ids: all of them in the API and the Python example, and in `basalt` those from arguments, the environment or quoted values |
| `--timeout` | One deadline covers all successors. Behind a proxy that drops submissions, `--timeout 25` ended after 25.0 s and three ids; the old binary was stopped after 60 s |
| `execute_batch` | Two entries with one payment id fail the call before it sends. Python's `submit_attempts` still returns what `submit_attempt` would for each, as documented |

In a rerun of the 225 files, the only rows skipped with status 0 were two totals that equal their sum. Of the 622 commands and 84 requests, three
still print a key: one without a prefix in a valid `id`, where it has the form of a hash. Python's `OSError` still quotes a path that is a key.
A payout of an unreleased build cannot be rerun if a paid row's `id` has a control character; remove the paid rows and use a new name.

## Installation, proxy and alerts

A model ran each trial once, with release builds on a busy machine. Verdicts are model-labelled.

| Trial on 49f7cfc | Result |
|---|---|
| `cargo run`, and `cargo install` from a checkout and from a git URL | No warning about a profile |
| `cargo package`, then an install from the extracted archives with `[patch.crates-io]` | All 21 crates verified. The binary has overflow checks and aborts on a panic. No registry was used |
| The README's walkthrough, the production set-up, its observers and the Python example, with the git and the packaged binary | Every command succeeded |
| A trial balance, a statement by date, and a receipt after the network had stopped | As documented |
| 50,000 openings in Python, and their events across two iterators | 15.3 and 17.9 s; 50,000 events |
| Two new archives after the validators had pruned the genesis state, filled by `import` and by `restore` | Both passed an audit from height 0 |

The other trials used a502e8e with 16 validators, an archive behind `deploy/nginx.conf`, a backup and Prometheus 2.42.

| Trial | Result |
|---|---|
| One address opens 20 event streams through nginx, and then another 900 with varying `X-Forwarded-For` | With `trusted_proxies`, all 20 stayed open. Without it, 7 did |
| The status page at 360 px in Chromium: live, a stalled shard and a halt; 35 entries in four pages | Readable, and each entry once |
| Killed and suspended validators, an old disk, a second process, a crash loop, a corrupt record and a stopped backup | 11 of the 26 alerts fired for their fault. Five more were pending, two of them for the machine's filling disk. The other ten had no fault to report |

| Fault | Fix |
|---|---|
| `BasaltFinalityHalted` had not fired 136 s into a halt, because Prometheus evaluates once a minute by default | The rule group has an interval of 15 s |
| `BasaltChunksMissing` reported 14% five minutes after a recovery, from a node that replayed the stall's blocks. Most nodes had under 1% | The median of the nodes instead of the maximum |
| At 360 px, one column of figures moved the search field off the screen | Two columns |
| The audit printed the supply in minor units, in the words that the trial balance uses for major ones | It names the unit |

A record that is corrupted in an open segment while its node is stopped is logged and repaired, but raises no `BasaltDataCorrupt`.
That stays: a start cannot distinguish it from a write that a power loss tore. The service files did not run under systemd.

## Eighth trial

An eighth model used only the manual, `--help` and Python's `help`, with a release build of 46002d4. It had three test networks, one with an id
window of 15 s, and three production networks with six currencies. Verdicts are model-labelled, and payments were checked by balances.
The faults below were open when it ended. `A` and `B` are account ids, and `/` is a line break.

| Fault | Input | Result | Plausibility |
|---|---|---|---|
| A journal outlives replaced blocks | Export a backup, and pay a payout. All four validators lose `data/`; `restore --offline`, reset the votes and start. Rerun the payout | "Already paid" and exit status 0, but the recipient has nothing. The same when the run sends an added row. Without the journal it pays | A rare disaster, but a rerun is the obvious way to reconcile after it |
| A run without a name continues an older payout | With one file name: pay `jan` with A, and `feb` with A and B. Rerun `jan` with its row, and then February's rows without a name | B is paid again under `jan`, exit status 0 | Low to moderate. "Its journal's latest payout" reads as `feb` |
| A journal without one line pays again | Pay A. One window later add B and pay. Delete line 3 of the journal, and rerun one window later | A is paid twice, exit status 0 | Low: it needs an edit or a merge |
| Concatenated journals count a payment twice | Append another copy's journal of the same payout. The rerun is refused with "Restore the row"; add an equal row | "2 already paid" and exit status 0 after one payment | Low |
| Two row ids share their 16-bit hash | Sender `BP66-140`, name `jan`: pay a row with the id `ORD-205`, and replace the id with `ORD-441` | Both programs call it paid and exit with status 0; the wallet does so also with its journal | Very low: 1 in 65,536 for a replaced id. The pair came from a search |
| An appended row with another separator vanishes | `to;amount;currency;reference / A;10,00;USD;jan` without a final line break, and then `B,20.00,USD,jan` | Exit status 0, and B is unpaid | Low |
| Clock steps add up | All validators' clocks step 40 s ahead every 6 s, 30 times. Then four restarts, 25, 50, 75 and 100 minutes ahead | The chain time led by 20 minutes after 3 minutes, and then by 100 minutes. Each step is within its bound, but the promises read as a total | Low: a faulty time source that all validators share |
| `--results` replaces an edited key file | A secret key file with a byte order mark, a comment or its public key, or in UTF-16 | The key is lost | Low: the wallet does not accept those files as keys either |

| Documented or unclear, but easy to misuse | Result |
|---|---|
| `protocol.retention_blocks=0`, meant as no limit | Accepted without a log line about the retention. Heights 1 to 1,024 were deleted |
| A refused run under a new name | The previous payout's results file stays, with `credited`. A run without the name then reports that previous payout as paid, exit status 0 |
| One wrong digit in a public key | 2 of 20 opened an account, because a key has no check digits |
| A Cyrillic `а` or U+30FC in a paid name | A new payout |
| A row that Python paid is missing from the file, and the journal has all other rows | Exit status 0 instead of the refusal. Nothing is sent |
| A row id in NFD after NFC | Refused as another id |
| `--ignore-column currency` | Accepted, and has no effect |
| `key show` on `consensus.key` | Prints an account public key |

| Kind | Trials with the expected result |
|---|---|
| Files | 66 variants and 143 small files with 0, 2, 3 and 8 decimals, in dry runs. Of the 143, the wallet refused 97, two hid a row as above, and the others were read as written |
| Kills and concurrency | Ten senders with two payouts of 618 rows each. Six rounds of four concurrent runs in both programs, with added rows, kills, a pause beyond the window, and shared, deleted and outdated journals: all balances exact |
| Journals | Four file size limits: paid once. Six journals that were overwritten during a run, and one with CRLF: refused |
| Rows | Added and swapped ids: refused. An equal row above a paid one, and a declined row in four concurrent runs: paid once |
| Ids | One old order in six UUID and ULID spellings, after a key rotation and 7 minutes later: paid once. A declined successor stayed declined. An id 1,000 windows old paid once, and one 1,100 windows old named where to continue |
| Keys | 31 commands with key files in ten forms or in the wrong argument printed no secret |
| Backups | A new backup at height 6,298 verified from the genesis. `export` refused a directory with other files, other shards, a retention of 0 and a chain with replaced blocks |
| Clocks | All validators a year ahead for 13 minutes, half of them restarted: the chain time stayed within 1 s |

A payout of 100,000 rows ran three times, with 8 validators, 2 shards and 125,000 accounts. The nodes and the wallet shared four cores of an AMD EPYC
by `taskset`. The machine's one-minute load average was 3 to 5, and its five-minute one 36 to 40.

| Payout | Rerun | Rerun without the journal |
|---|---|---|
| 9.5, 9.6, 10.2 s | 1.5, 1.3, 1.3 s | 3.0, 3.1, 3.2 s |

Not tried: the Rust SDK directly, mistyped check digits, files of earlier releases, payouts on pruned history and the alerts.

Three of the faults had one cause: the wallet trusted its journal, which is only a cache.

| Kind | Fix |
|---|---|
| Replaced blocks | Each record of journal version 4 names the highest verified block, and every run compares the last one with the chain. Earlier versions name only their first block, and a pruned block cannot be compared |
| Missing and repeated lines | Each record has the previous line's checksum |
| A run without a name | Refused if the journal has several payouts |
| An appended row | Both programs refuse a last field with an account id and a row's number of separators |
| Edited key files | No output replaces a file with the secret prefix in its first 1,024 bytes, also in UTF-16 |
| `retention_blocks=0` | Refused |
| A key as a path, from the seventh trial | Python's `OSError` redacts it for key, genesis and network files |

Two faults remain. Clock steps still add up, and the promise now says that its bounds hold for each step. The hash of a row id still has 16 bits, because the payment id has no free ones.

## Ninth trial

A ninth model used the manual, `--help` and the eighth trial's scripts, with a release build of 7347ed6, one test network and five production
networks. Verdicts are model-labelled, and payments were checked by balances.

The eighth trial's inputs are now refused for replaced blocks after a real restore, a run without a name among several payouts, a missing
line, concatenated journals, an appended row, edited key files and a retention of 0. The two row ids still collide. Clock steps that add up were not repeated.

| Fault, open when the trial ended | Input | Result | Plausibility |
|---|---|---|---|
| A run without a name continues the journal's only payout | Pay `jan` with A, without a reference. Add B for February, run without `--payout-id`, and then with `feb`. `pay.jan` and `pay.feb` also share a journal | The second run pays B under `jan`, skips A and exits with status 0. The third pays B again | Low to moderate: one omitted option in the second month |
| `retention_start_height` above the head | Start a validator with a Unix time as its value | It deletes all closed block segments within seconds, without a log line | Low, and no default |
| A journal of version 3 outlives replaced blocks | With 46002d4: pay, export a backup, and pay an added row or a second name. Restore, and rerun with 7347ed6 | "Already paid" and exit status 0, but the later payment is undone | Very low. The runbook says to rerun without journals |
| An appended row with fewer fields vanishes | `to;amount;currency;reference / A;10,00;USD;jan` without a final line break, and then `B,20.00,USD` | The dry run lists only A, exit status 0 | Very low |
| A journal outlives a replaced block that is pruned | Pay after an export, restore it, and run all validators with `retention_blocks=100` until none serves that block. Rerun | "Already paid" and exit status 0, but the recipient has nothing | Very low: it needs a restore, a retention and no archive |

| Refusal or unclear message | Result |
|---|---|
| A rerun during a halt, or through one disconnected observer | "cannot use the journal: no node gave a valid answer", although the journal is valid. It succeeds after the recovery |
| The quoted reference `refund of BP92-2, inv 1, 2, 3` in the last column | Refused as a second row |
| A journal that is refused after a restore | The earlier results file stays, with `credited` |

| Kind | Trials with the expected result |
|---|---|
| Valid journals | Accepted in 50 consecutive runs through five nodes, with a lagging and a current node, in 43 runs during the key rotations of all four validators, after five kills of all validators and on pruned history. Those of 46002d4 were accepted after the rotations and on pruned history |
| Concurrency | The eighth trial's ten senders with kills and concurrent runs: all balances exact |
| Pruned history | An added row, a lost journal, Python and a new backup were refused, and a used payment id was unknown, also with `--use-successor`. With an archive from a backup, the wallet paid each row and order once |
| Check digits | 91 mistyped payment ids or senders in the wallet, the API and Python, 45 ids of an opening, 104 transaction ids and 12 account ids: no second payment or wrong state |
| Files | Of 79 dry runs, three hid an appended row with fewer fields or spaces as separators. The others were refused or read as written |
| Keys | Five output options replaced none of five key files, nor a journal |
| Clocks | All validators 2 hours behind, 3 hours ahead and 400 days behind, each for 18 s with a restart: the chain time stayed within 18 s. A wallet without its journal and up to 400 days off paid nothing again |

Not tried: the Rust SDK directly, journals, homes and backups of 0.1.0 and 0.2.0, and the alerts.

Every run of a named payout now needs its name, which removes the wallet's last guess about identity. The message during a halt says to keep the journal. The other faults remain.

## An app through a gateway

A model that had not seen the code built a Node.js 20 app from the README, the docs and `--help`: 4 validators, 2 shards, an observer with TLS and a
token for one account, the packed TypeScript SDK, and a webhook receiver with the `standardwebhooks` package. The build was a development one of 9d4de6a7d.
Paying, the balance, the statement, events and signed webhooks worked at the first attempt, once the gateway had a usable certificate.

| Fault | Input | Result | Fix |
|---|---|---|---|
| A revocation revoked nothing | `token revoke alice`, or `token revoke "Bearer TOKEN"` | Exit status 0, and the text was stored as an id, with the valid token in it | Only a token or an id of `token create` is accepted. Other ids need `--jti` |
| A refusal revealed another account's threshold. Found by reading the code, and then reproduced | A payment that names it as a co-signer, with arbitrary signatures | "account BP89-3 has 0 signatures, expected exactly 1" | One text for all invalid signatures if a signer is outside the scope. Removing only the number fails, because the kind of error still differs by the count |
| A token never expired | A back end's own JWT with `exp: Date.now() + 60000` | Accepted | An `exp` after the year 9999 is refused |
| A retry loop cannot end | A payment with a read-only token, or `getReceipt` outside the scope | `OutcomeUnknownError` with `isRetryable` and no `code`, after 0.1 s | It has `code`, also in Python. It stays retryable, because a refusal is one node's claim |
| A merchant could not settle as documented | `findHold` with the settler's token | `forbidden`: it reads the payer's account | `getHoldTerms` reads the transaction |
| Unclear errors | An amount of `-1n`, half an emoji or a number as the reference, `parseAmount(12.5)` | No field name, such as "unexpected end of hex escape at line 1 column 183" | They name the field |
| Unclear errors | The default certificate of `openssl req -x509`; `http://` to a TLS port | `CaUsedAsEndEntity` with advice on `SSL_CERT_FILE`; "invalid HTTP version parsed" | They name the cause |
| The docs were silent or wrong | A gateway on a test network; the payer and amount of a webhook's credit; "no refusal ends a submission" | A settlement's credit has the settler as `from`, and the held amount in its leg | A sentence each |

| Kind | Trials with the expected result |
|---|---|
| Scope | 11 SDK calls and about 20 HTTP requests for other accounts, shards, roles and encoded paths were refused |
| Tokens | Expired, revoked, unsigned and foreign ones were refused. A stream ended on expiry and on revocation, and had no gap after `setToken`. The relay continued with a renewed file |
| Rate limit | 20 concurrent payments at 2 a second were all credited, the last after 9.9 s |
| SIGKILL of the gateway 60 ms into a payment | The call returned after the restart, a repeat had `isRepeat`, and the balance fell once. An open feed had no gap |
| Input | 11 amounts, 8 references and 7 recipients were refused, declined or kept exactly |

Unchanged: a settler gets no event when a hold names it, so the payer must pass the id on. `nbf` has a leeway of 60 s, and `exp` must be an integer.
`getAccount` returns the undeclared fields `proof`, `nextNonce` and `nonceFloor`. Not tried: a browser, several gateways, and load.

## The production set-up and the runbook of 0.5.0

A model that had not seen the code followed docs/production.md, the runbook and the pages that they link to, with a development build of 9db51dbc.
It used 4 validators with 2 shards, an archive and a gateway, and a test network of 12 validators for the loss of a shard. No answer was wrong, and every audit with complete history passed.

| Procedure | Result |
|---|---|
| Set-up, first payment, observers, backup, TLS and tokens | Worked, with the gaps below |
| Rolling restart; a damaged disk; a lost machine with rotated keys; a new address | A restarted or wiped node was ready after about 3 s, and a wiped one was complete within another 12 s |
| Adding, replacing and removing a validator; rotating keys in place and onto a new machine; adding a currency | Five changes, with the documented output |
| A shard's four replicas lose their disks | It resumed by itself. A restore to one replica completed a second one too |
| Restarting the chain with half of the disks lost, an undone opening and an archive that missed it | The archive halted with `chain_restarted` and then joined. The account kept its number and key |
| `duplicate_process`; `disk_full` by a large reserve; a chain time 2 hours behind and a trust 20 days old, by `faketime` | The documented phases, errors and remedies |

| Gap in the text | Result | Fix |
|---|---|---|
| A restart's first step exported before it stopped the running exports | "backup/store/ is in use by another process" | It stops them first |
| The restart never mentioned `--pause-blocks` or undone freezes | Transfers resume two blocks after the kept one, before a controller can repeat a freeze | Both are in the procedure |
| The example of tokens named no network | "cannot read the network file" | It sets `BASALT_NETWORK` |
| Nothing said how a client trusts a private certificate | An error about signature algorithms, which ends with the name `SSL_CERT_FILE` | One sentence |
| An entry of `nodes` had no format; only the clients' `network.json` followed a change of validators | `api_url` alone works. A backup would lose its sources one by one | Both are stated |
| "Complete" had no command, and `missing` is always present | | A `jq` filter with its output |
| The set-up, the backup and a shard's recovery had no expected output | | Added |

Not run: the systemd units, containers, Prometheus and Grafana, the status page in a browser, several machines and firewalls, a real full disk, a fork,
`outdated_release`, clocks that are ahead, replica repair after 600 blocks, and `snapshot import` from a second archive.

## Earlier bugs and a fresh clone, on 0.5.0

The 96 scripts that reproduce bugs of 0.3.0 and 0.4.0 on real processes were taken up again with a development build of 9db51dbc, at load averages of 60 to 470 on 32 cores.
None showed its bug: 77 passed unchanged, and 11 after a change of their set-up. Five need a removed command or option. Three gave no result on that machine: a chunk that credits
116,000 transfers (two runs reached 109,000), a backup after 10 months of history, and the backlog after a halt.

| Why a set-up failed | Scripts | Change |
|---|---|---|
| The busy machine missed a height or a deadline | 4 | A later height, a longer wait, longer blocks, or 300 instead of 400 distinct blocks |
| A block now stays as long as its chunk, so the faulty state cannot arise | 1 | It reads routed statements throughout the pruning |
| An unreadable file stays in place, and the script's own copy of it failed | 1 | No copy |
| Version 5 has no `debited` block; peer protocol 4 is refused; a key needs its proof; a third of stake cannot rotate; the SDK of 0.2.0 lacked its dependencies | 5 | The present equivalent |

`cargo install --locked --git` of dfa0fb31 gave a binary that ran the README's demo and walkthrough in a fresh clone. The walkthrough left two secret keys untracked in the checkout, which git
now ignores. `scripts/test-wheel` passed on c771a327. `cargo package` verified six crates in eight minutes before it was stopped; the 28 archives of `--no-verify` then passed one `cargo check` of `basalt` together.

A wrong guess: the first install shared its target directory with a build of an older commit, and compiled only 6 of the project's crates. Cargo apparently does not compare the modification times of
a git checkout. Install from git with an empty target directory, which is the default.
