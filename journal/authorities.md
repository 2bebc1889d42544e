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

## Approvals cover the key set

**Problem.** Two approvals under 3 of 3 executed after a change to 2 of 3.

**Rule.** The keys of an account with several keys sign `H(119, digest || key set id)`, as the sender and as a co-signer, under any replay key.
An account with one key signs as before. So a signature is valid only while its account has exactly the keys and the threshold that it was given under.
If that set returns, so do its approvals, complete or partial as they were. Only the sequence number revokes them permanently.

| Alternative | Why not |
|---|---|
| A change of keys increments the sequence number | It activates a queued proposal, and covers neither co-signers nor payment ids |
| A hash of the key sets in the sequence | It adds 32 bytes to every transaction in memory, and does not cover payment ids |
| The digest covers only the threshold | It needs no key set in a segment, but `set-keys` would still leave approvals valid that its user believes revoked |

## A role does not lift a freeze

**Problem.** The status of a controller or a treasury was ignored, so a change that named a frozen account unfroze it without an event.

**Rule.** A stored freeze or closure applies whatever role the account has. As before, nobody can freeze, close or recover an account while it has a role, and it has no pending recovery.
The controller can unfreeze a treasury. A frozen controller sends nothing, so validators must name another. `change propose` refuses a frozen account.

A stolen controller can freeze its successors before the change activates. It still loses its role and its requests, and a second change, which it cannot disturb, names others.
Making the change invalid instead would need account proofs in blocks, and would let the thief veto its own replacement.

## Credits to a closed account

**Decision.** They land, and closure never removes a right to spend. The owner can send them on or reopen, and the controller can freeze and recover a closed account whose keys are gone.

| Alternative | Why not |
|---|---|
| Decline at the source | The source cannot read another shard's leaf. Declining only local recipients would make the outcome depend on the placement |
| Return the credit | A credit could then fail after `credited` was proved. It would open the authority, which breaks the bound on mandatory witnesses, and need a grant in the other direction. A returned leg would half-apply a payment |
| Forward it to a successor | The same, and a closing key or a controller could redirect later income without the recovery delay |

**Review.** A model that wrote none of these three rules, nor the grants' stride, attacked them on paper and found no theft or mint. It required the key set's id in the
keys that the builder and the forwarded fingerprint compare, also for 1 of n, or a change to a set with the same signing keys would make an honest chunk invalid.

## What the operations cost plain transfers

Millions of callgrind instructions for 3 chunks with 1,500 transfers under payment ids and 1,500 credits each, in a shard of 30,000 accounts. Rows are cumulative.

| | `build_chunk` | A replica's execution | `validate_witness` |
|---|---|---|---|
| Before the operations (the parent of d9d22834) | 89.0 | 65.5 | 652.4 |
| With signers, payments and controllers | 96.7 | 68.6 | 656.4 |
| A shortcut in `resolve_signing_keys` for a transfer with one key | 95.8 | 68.4 | 656.1 |
| `Clone` of balances and signatures without an iterator, an update in place, inlined varints | 92.9 | 66.6 | 654.9 |
| With holds | 94.3 | 67.6 | 656.7 |
| One look-up of the sender, a shortcut for one claim, and one stall check for each source of grants | 92.0 | 67.3 | 656.3 |
| Remaining cost | +3.3% | +2.7% | +0.6% |

One of each role costs 1.1% more, and a committee has dozens of members. The guess above was wrong: resolving keys was an eighth of the builder's increase. The rest is spread over
some twenty functions that match on more operations and are no longer inlined. Part of the gain is from code that the operations had not slowed: the grants gave 1.5 of the last row's 2.3.
Two attempts gained at most 0.2 and were dropped: forcing the posting and access closures inline, and a byte counter that cannot fail.
