# Operations as postings

**Problem.** A new operation touched about 41 files, and several of them compiled while wrong: `Operation::get_credit` returned one optional
credit, so batches, grants, the mempool and the index all assumed that a transaction has at most one. The executor, the builder and the
replay of past balances each had their own code for changing a balance.

**Decision.** `crates/core/ledger` has one file for each operation, with four functions: validate, name the accessed accounts, decide the
outcome from a read-only view, and list the postings of an outcome. `apply.rs` applies postings to any `AccountStore`. The executor, the
builder's draft and the replay are three stores. The mempool's forecast of declines is a fourth view, so it calls the same decision.

| Option | Assessment |
|---|---|
| Operations change accounts themselves | Batches, indexes and statements would each need the effects again, without state |
| The `Operation` enum and its codec move to the new crate too | Chunks contain transactions, so the types crate would depend on the ledger, which needs the trie and the chain's description. That cycle needs a third crate of ids. Not built |
| Postings as an iterator | The hot loops take a visitor instead, which needs no buffer. The `list_*` functions wrap it |
| **A trait and one dispatch macro** | Chosen. A new operation is a variant, a file and one match arm |

**What still has one credit.** The index stores one destination for each transaction, and a status has one credit height. The index and the SDK's
tracker match on `Operation` exhaustively, so an operation with several legs does not compile until they handle it.

**Evidence.** `pinned_history.rs` hashes every witness, chunk, delivery and snapshot of 24 blocks under versions 1 to 4. The same test file,
compiled against release 0.4.0, gives the same four hashes.

**A side effect.** A delivery's credits for other shards are now ignored instead of making its batch invalid later. The details hash still
binds every transfer, so no forged delivery verifies.
