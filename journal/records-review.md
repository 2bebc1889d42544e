# Attacking the account records on paper

**Problem.** Records were designed so that one untrusted node proves a statement. Before they were built, a model tried to omit, forge, repeat or
reorder an entry under those rules. The builders of the leaf and of the overlay found the first two cases independently.

| Attack or gap | Result |
|---|---|
| A block without a shard's chunk repeats that shard's last entry, so a node can show a record under a later height and time | An omitted shard has the zero hash |
| The watermark of an omitted shard changes with each block, so no path follows from the block alone | The same. Only a block with the chunk has a watermark |
| A record has no transaction index, so the old cursors cannot be proved | From version 5 on, a cursor counts the listing's events of its height |
| A credit's position depends on whether a record or the inbox proves it | Credits are sorted by batch id and position, and grouped by whether their own height's chunk applied them |
| A node hides a transfer of a batch behind its hash | The listed transfers must sum to the item. This needs amounts above 0, which execution enforces |
| Any later chunk proves `credited`, so a receipt and a statement can name different heights | A receipt needs the first such chunk |
| Two locks in one chunk make the record point to itself | The pointer is the value before the chunk |
| `last_lock_height = 0` is taken for "never locked" | It says nothing before the first record height, which every anchor proves. Earlier locks are scanned |
| A late chunk is below `from_height` by execution, but not by inclusion | Pointers are followed to `from_height - 2`. An entry without its record can end the page, or the first retained height could never be listed |
| A counted, unapplied credit has no record, so a shard's feed lacks its resulting balance | The feed reads one chunk ahead. After three blocks without it, it proves each recipient separately |
| A record's index and count are not committed | Harmless: leaves are unkeyed hashes, inner nodes keyed ones, and a record names its account |
| Padding makes two leaves equal | None found. Only trailing zero fields are omitted, and each field delimits itself |
| An account read or an event shows an opening two blocks before late chunks must see it | Remains. The transfer is declined and can be repeated. Only receipts wait |

**A simplification.** The design ended a page with a separate block whose watermark is above `to_height`. The account's first record in such a block
serves the same purpose, and the leaf does if there is none. That removed one kind of evidence.

**Not changed.** `details_hash` is a flat list, so one credit's proof has 32 bytes for each other transfer of its batch. That is about 160 bytes on the
reference network, but 20 kB with 4 shards at 10,000 transfers a second (both calculated). A Merkle root would cost every committee member a
hash per transfer, and the batches in flight at the activation would need both forms.
