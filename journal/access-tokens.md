# Scoped access

**Problem.** The API had no authentication. The shipped nginx configuration gave each password every account, all chunks and the metrics. It had no rate limit,
answered no preflight, and its `crit` messages had URLs. A proxy cannot do better, because the accounts of a submission or a status request are in a binary body.

| Decision | Alternatives |
|---|---|
| JSON Web Tokens with public keys, verified by `jsonwebtoken` | Opaque tokens need a database that all gateways share. With HMAC every gateway could issue tokens. Biscuit and PASETO have fewer libraries for a back end that issues them |
| Revocations in the key set's file, reloaded each second | A route for it would need replication. An unusable file refuses all tokens, because it may contain a revocation |
| One table of requirements, whose default is the role `ledger` | With a check in each handler, a new route would be open. Only the seven routes that name accounts in a body, a query or a transaction check for themselves |
| The rate limit refuses single items of a batch | Admitting a whole batch against a debt lets a token for 5 transfers a second send 4,096 at once |
| A connection remembers its last token | Otherwise each request costs a signature verification |
| A genesis with derived keys needs no setting | 0.4.0 refuses unknown keys, so a test network could not be prepared for its rolling upgrade |

## What the SDK needed outside an account

| Call | Needed | With a token for some accounts |
|---|---|---|
| Check of a recipient or a settler | That account's leaf, which has its balances | The shard's account count and the closed flag, unproved. A lie causes a refusal or a decline, or hides an advisory flag |
| Outcome of a transaction with a nonce or a sequence; `expired` by id | Every chunk of the window | The sender's records, proved |
| Proposal with a co-signer | The co-signer's keys | The keys in the proposal. The node finds a replaced one |
| Settlement of a hold | The sender's leaf | The hold's transaction, which its parties may read. A hold that has ended costs a decline |
| Statements before version 5 | Scans of chunks | Not available |

**Not solved.** A balance's proof has the shard's counted batches whole, because `receipts_root` commits to each batch as one leaf. They show the recipient and amount
of other accounts' latest credits. Hiding them needs a Merkle tree over each batch's credits, which changes validity rules.
