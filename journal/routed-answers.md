# What a routing node believes

## Problem

A node that does not store a shard asks its replicas. The first version verified what had a Merkle path and
trusted the rest.

| Trusted reply | Result |
|---|---|
| "Absent", from two replicas | With 2 of 12 replicas lying, a credited transfer was `rejected` in 26 of 300 answers and `expired` in 23. A client that believes either pays twice |
| "Accepted" or "congested", from one | Routing ended. The only replica of a region could drop all of that region's submissions |
| Any refusal | It was passed on as `not_accepted`, although the replica had the signed bytes and could have them executed |
| A statement entry or an event | One replica could invent a credit |
| The start of a statement | It was whatever that replica retained, so a freshly synced one gave an empty statement |

## Absence

| Option | Verdict |
|---|---|
| More confirmations | All 12 replicas of a shard hold about 1.5% of stake, so no count is enough |
| The nonce set in the proved account | Shows only that some transaction used the nonce, or that the floor passed it. A status request has no nonce at all |
| A sorted root of transaction hashes in each chunk header | Short proofs, but 129 of them, and none for version-1 history |
| The hashes and outcomes of each chunk | 33 bytes per transaction against about 90 for the body, but one more query to verify, of no use for events |
| **The chunks of the validity window** | Needs no new format. About 6 MB for 129 chunks of 400 transactions (computed) |

Only final answers pay for the download, and only on a node without the history. Four bytes of each hash stay cached, so a
later absence in the same window costs one query (asserted in the test). `pending` stays unproved, because proving it would
download every chunk of every shard to every routing node.

## Submissions

| Option | Verdict |
|---|---|
| Ask a second replica after every refusal | Doubles the load of a shard exactly when it is congested |
| Probe the second replica with one transaction | Still doubles it for clients that send one at a time |
| **Rank a refusing replica last for 10 s, and stop at a replica that already had that rank** | With 3 congested replicas, the first request made 3 submissions and the next ones 1. With 11 of 12 lying, three requests reached the honest one |

A false acceptance cannot be seen until blocks have passed, so a second replica gets a copy. It is drawn from all
regions: with the usual preference, two replicas would own a region for ever. The response waits at most 250 ms for it.
Clients that send to a replica, such as the load generator, pay for none of this.

Calling every routed refusal `unknown` is correct, but would report a wrong key as an open outcome. So for a request with one
sender, the node first reads the account and checks one signature. That adds a round trip within the region.

## Statements across nodes

A balance follows from the current state minus the indexed changes, so the first design needed one replica with everything from
the page to the head. Now a replica that does not reach far enough returns the balances at its lowest height, and the next
continues from them. Sending the changes themselves would cost 16 bytes per block of a busy account for every page.
Below a range that nobody has, the balances come from a proved read of the past state.

Routed entries are checked against whole chunks. Asking the source shards for outcome proofs would be smaller, but would stop an
account's stream whenever any shard that pays it is down. Omitted entries and false balances are still undetected: detecting
them needs a per-account hash chain in the state.

## Mistyped ids

A changed digit gave a well-formed id that no transaction has, which is `expired` by definition. Searching the 1,440 ids at a
distance of one digit would miss transpositions and cross shards. Ids now end with a CRC-32, which detects every changed
digit. The old 96 digits are a prefix of the new form and still resolve, but are never called `expired`.

## Payments

A look-up first reads the payment set, which proves an unused id in one query, and asks the history index only for the rest.
The other order would ask every replica about each pending payment.

The set's record could also prove presence, but it is pruned, and it has only a hash of the terms. The chunk's outcome has the
whole transaction and lasts as long as the history, so it is the only proof of presence, and clients verify one format.
A batch shares each chunk's headers and commit between its payments.
The binary proof of 2,100 payments with consecutive ids, 2,000 of them in four chunks and 100 unused, has 88 bytes per payment.
