# A paid id reads `expired` under another sender

Found by a model that checked the known issues. It has no complete fix.

An id is unique only for one sender, and only that sender's shard proves its absence. The answer is true for the named account. Orders need it: a successor may be signed only
after `expired`, and programs pass ids without check digits. Finding the real sender would take an index of all ids on all shards, without a proof of absence.
Answering `unknown` without check digits would break every program that follows the documentation.

The wallet exits with 3 for such an id, and ids with check digits refuse a wrong sender. No answer advises a new id: `expired` leads only to the successor, under the same sender.

**Why no node can do better.** Two senders may use one id, and each order must then be decided by itself. So take a ledger in which A has paid under an id and B has not. One caller asks under B by mistake, and another
because B has its own order with that id. Their requests are the same bytes. The second needs `expired` to go on, so the first gets it too. Only the caller can tell them apart, and check digits are how it does.
