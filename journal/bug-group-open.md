# `group open` returned another group, advised a wrong id and hid opened accounts

Found by two models, which tested the ledger's operations and the wallet.

| Symptom | Cause | Fix |
|---|---|---|
| Ids that differed in their last two bytes named one group | The shard number overwrote those bytes | A member's id is a hash of the whole group id |
| The last line advised the successor of one member's id, which opened the others again | The first member's error was returned as it was | The errors are combined, and the wallet advises only the group's id |
| Exit status 1 after every account was opened | The output's directory and content were checked afterward, and one member's error stood for all | Both are checked first. Any later error is unknown, unless every member is rejected |

**Groups of 0.5.0.** A supplied id is first looked up under the old derivation on every shard, and keeps it if any member exists. So an id next to that of such a group still
finds it: the ledger has nothing that separates the two. A declined transfer that claims the last two bytes would have kept the old ids for everyone, but needs a registrar that may send transfers.

**Tests.** `opens_one_group_for_each_id_and_only_with_a_usable_output` and `member_id_depends_on_the_last_bytes_and_selects_its_shard`.

**Cost.** With a supplied id, one more look-up for each shard, and all must answer before any member is opened. Release 0.5.0 does not find a group that this one has opened.
