# Several signatures, key sets and controllers

**Problem.** One signature moved a treasury, a sanctioned key still paid, and a lost key lost its balance. The rules are those of
[operations-review.md](operations-review.md), findings 1, 4, 14 and 20 to 24. These encodings differ from that review.

| Question | Options | Choice |
|---|---|---|
| Form of several signatures | An extended transaction with a deadline; an envelope outside the hash | The envelope. A transfer has one hash whatever keys its sender has, so payment ids, payouts and statuses needed no change. A deadline belongs to the operation or the sequence |
| Keys in peer messages | Forward every key; forward a hash of them | The hash, in the field of the single key. The receiver only compares it with its own state, so the wire format stays |
| Where a key set lives | Only its hash in the leaf, with the keys in each transaction; the keys in the leaf | The leaf. With the hash alone, losing the list of public keys loses the funds once history is pruned. `public_key` becomes the set's hash, so every old comparison fails safely |
| Approvals for 7 days | No expiry height, and a new index by sequence; signatures that omit the expiry height | The second. The index, the mempool's expiry and the proofs stay as they are. The cost: one set of approvals has up to 128 ids, so the SDK finds a repeat by the sequence number and the statement, and the API gives `expired` the disposition `unknown` for it |
| A sequence after its deadline | A decline; invalid | Invalid. A decline would let anybody use an abandoned approval to consume the number of a newer proposal |
| Freezing a treasury | A decline; invalid | Invalid. It depends only on the epoch, and so uses up nothing |
| Five operations or one | | One, `ChangeAccount`, with one posting. Events name the change |
| Controllers in the chain state | A field of `EpochConfig`; derived from the epoch proofs | Derived. The encoding of version 3 is in state hashes |
| Controllers in the genesis | A tagged field; a trailing one | Trailing, so a genesis without them keeps its chain id, and every simulator seed its schedule |
| Closed recipients of a payout | One proved read for each row; one unproved read for 4,096 rows, with a proof of each hit | The second, because the flag is advisory. A lying node can hide a closure, and cannot stop a payout |

**Found while building.** `stream_sent_transactions` kept every event that was no credit. With freezes and co-signed debits, that
includes other senders' transactions, whose payment ids a payout would have taken for its own. `Mempool::remove_conflicting` would have taken a
sequence for "no nonce", and removed every pending payment of its sender.

**Cost for plain transfers.** Callgrind instructions of 3 chunks with 1,500 transfers and 1,500 credits each, in a shard of 30,000 accounts.
Each column compares one commit with its parent. Witnesses keep their 1,601,220 bytes, and an account in memory grows from 96 to 104 bytes.

| Millions | Several signatures | Key sets and controllers | Sum |
|---|---|---|---|
| `validate_witness` | 640.4 to 642.0 | 643.6 to 644.3 | +0.4% |
| `build_chunk` | 73.6 to 77.5 | 80.0 to 81.4 | +7% |
| A replica's execution | 50.7 to 52.0 | 53.6 to 54.2 | +4% |
| One of each | | | +1.2% |

The builder's increase is probably that of `resolve_signing_keys`, which it calls for each candidate. A shortcut for one key would duplicate that rule.
