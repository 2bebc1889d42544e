# Adding a currency

**Problem.** The genesis fixed the currencies. A later one needs its supply to appear exactly once in one account, under late chunks,
same-block credits, replay from recorded outcomes and shard recovery.

| Option | Result |
|---|---|
| The treasury shard's first chunk of the epoch credits the supply | Not built. It is a balance change without a transaction, so the witness, the subtree replay, the history index, statements, events and the checker each need a new kind of entry. The supply also depends on whether that chunk is final yet |
| An `issue` transaction that the treasury signs | Not built. It needs a flag in the leaf or the chain state to execute once, and a new operation in both SDKs |
| The treasury's leaf stores the amount in circulation, `supply - balance` | Not built. An unverified same-block batch can credit more than that, which would be a new way for a chunk to fail |
| The treasury's leaf stores `balance XOR supply` | Chosen. An untouched leaf holds the supply, the mapping is its own inverse for every value, and the stored value is no longer than the supply |

Nothing executes at the activation, so conservation holds by the same argument as for a genesis currency. The price is that every
reader of a leaf needs the account's id: `Balances::get_unmasked` in Rust and `Genesis.decode_balances` in Python. The simulator's model
applies the mask with its own constants, and the history checker sees only decoded balances.

Execution learns a currency from the epoch proofs. That is deterministic because a chunk executes on a final parent, whose epoch
every node has recorded, and because no chunk crosses into an epoch.

## Found while building

- A node that lags behind the activation answered `invalid_transaction`, which promises that the transfer never executes. It now
  answers `node_behind` or `malformed_request`.
- Statements keep the stored form between nodes. A replica whose shard has no chunk in the new epoch may not know the currency yet,
  and would have reported an empty treasury.
- The wallet described a saved receipt with the verifier's currencies, which lack one that only the receipt's own proofs add.
