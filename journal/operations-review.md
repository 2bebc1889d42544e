# Attacking the wallet operations on paper

A model attacked this unbuilt design against version 5's code. Nothing ran; sizes are computed. [authorities.md](authorities.md) lists where the code differs.

One shard decides each operation. A *payment* has up to 16 atomic legs; every debited account signs. A *hold* reserves legs for up to 31 days,
until its settler *settles* them or an unsigned *release* ends it after expiry. An authority needs m of up to 8 keys, and may sign offline for 7 days under a
sequence number. A *controller* freezes accounts, and replaces their keys 24 hours after a request. Notation: [ledger.md](../docs/ledger.md).

## Findings

**Co-signer or sender**

| | Attack | Fix |
|---|---|---|
| 1 | **Steal.** A provider's accounts share a key. It checks its quoted leg and signs; the customer copies the signature for another of its accounts | A co-signer's digest names its account |
| 2 | **Mint.** Execution skips postings of other shards, so a foreign debit could vanish while its credit applies | Debited accounts must be local and exist. Any foreign posting but a credit is an execution error |
| 3 | The customer uses the order's payment id for one cent, and the provider reads `credited` | Compare the hash; another hash ends the order unpaid. Co-signed transactions need a payment id or sequence |
| 4 | **Stall.** A co-signer rotates its key after admission. The builder compares only the sender's key, and builds an invalid chunk | Compare every signer's keys and threshold with the draft |
| 5 | **False statement.** Events exist only for senders and recipients, and take the first matching posting. A co-signer's debit disappears, and opening balances are wrong, yet proofs verify | One event per posting, with its leg |
| 6 | Grants do not accumulate. With a grant of 1, two credits never fit, and reserving for them blocks others | Divide congested windows in rotating units of 16. Reserve only if the whole grants suffice |

**Producer**

| | Attack | Fix |
|---|---|---|
| 7 | The rule against declines with unapplied counted credits tests one exact outcome. A decline with a leg escapes it, and uses a funded payment's id | Test the cause |
| 8 | `CertifiedBody` treats all foreign recipients of a decline as unknown, so replicas derive another leg and reject a certified chunk | Only the named leg's is unknown. Check deadline, hold, freezes, recipients, funds and limits in that order, each by leg |
| 9 | Deliveries copy whole transactions, and grants count only distinct credits. Legs to 16 shards multiply a chunk's bytes by up to 16, and those shards' balances wait | All deliveries together must fit `max_witness_bytes` |
| 10 | A release uses its nominal sender's replay key, or repeats as a decline | It has no replay key and one encoding, and is invalid unless it ends a hold |
| 11 | **Witness bound.** Tiny holds add a hash to each of 18,432 mandatory credits | Raise the limit by 589,824 bytes, to 9,162,752. Bodies can be a tenth larger, so raise `MAX_PEER_MESSAGE_BYTES` to 10 MiB |
| 12 | The inclusion delay bounds the including block's parent, not that block. After a halt, an expired quote executes | A block's timestamp must not exceed its chunks' `min_deadline_ms` |
| 13 | Currency activation is checked on credits, and a hold has none. Nodes that know different changes disagree | Check every leg, also with amount 0 |
| 14 | It orders a thief's transfer before the freeze | None. Promise only that no debit follows a final freeze |

**Settler or holder**

| | Attack | Fix |
|---|---|---|
| 15 | **Mint.** It repeats altered legs, or settles more than was held | Compare the hash of all terms. An excess is invalid. A decline for an unknown hold needs a proof of absence |
| 16 | **Steal.** A thief holds funds for an accomplice, who settles after recovery. Holds also delay a seizure by 31 days | Once a recovery has matured, the controller may void that account's holds |
| 17 | **Lock.** Many senders fill the shard's hold limit | Above half of it, decline senders with 16 open holds |
| 18 | A stalled destination grants nothing until the hold expires | The SDK captures on the hold's shard. A hold checks its recipients |
| 19 | Held totals reuse `Balances`, whose mask gives an added currency's treasury a second supply | Never mask them |

**Stolen controller or key**

| | Attack | Fix |
|---|---|---|
| 20 | **Steal.** It freezes a treasury, whose status is ignored but stored, and recovers the supply | Decline freeze, request and completion for treasuries, registrars and controllers |
| 21 | A controller change cannot edit leaves, so requests survive it, also from A to B to A. A second request swaps keys under the old timer | A request must be newer than the controller's activation. Each restarts the delay, from its last inclusion height |
| 22 | **Steal.** A restart undoes a cancellation or freeze | A restart voids requests. Controllers may freeze below `resume_height`, where releases are invalid |
| 23 | A frozen key's declines use payment ids and set payout locks | A frozen sender is invalid; a frozen co-signer declines |
| 24 | **Replay.** Keys change and change back, resetting the sequence | Nothing resets the sequence, nonces or lock pointer |

Only the validators can stop a stolen controller, within the delay, so requests need an alert.

**What held.** Stripping a signature only invalidates. Restarts void signatures through the incarnation id. Zero padding stays unambiguous.
`details_hash` proves completeness if credits are positive, and follow from the bytes of an Applied transaction: never add a partial outcome.

## Encodings

```text
extended  = v(from) || v(nonce or sequence) || v(expiry_height) || 81 || u8 replay kind
            || [payment id] || v(valid_until_ms) || operation
signed    = extended || u8 signer count || (u8 key bitmap || one signature per bit) for each
co-digest = H(103, incarnation id || hash || v(account))
legs      = u8 count || (v(from) || v(to) || v(currency) || v(amount)) for each
terms     = v(hold sender) || v(settler) || v(expires_at_ms) || legs || reference
operation = 03 legs reference | 04 terms | 05 hold hash, terms, v(amount) per leg
          | 06 hold hash, terms (release) | 07 u8 m, u8 n, ascending keys
          | 08 v(account), u8 is_frozen | 09 v(account), m, n, keys (request)
          | 0a v(account), m, n, keys (complete) | 0b u8 is_closed
outcome   = ... | 03 || u8 cause || u8 leg (ff: none)
authority = ... || v(sequence) || u8 status bits || v(request height) || v(request time) || H(104, m, n, keys)
held      = H(102, v(open holds sent) || totals), or zero bytes if both are empty
hold      = H(105, big-endian u64 expiry || hold hash || H(106, terms))
```

Signers are the sender, then the other debited accounts in ascending order; a settlement has only its settler. Each bitmap has exactly m bits.
New operations and m-of-n senders need the extended form, and a feature in `ProtocolRules`: operations have no version check today.
A sequence has `expiry_height` 0, so it needs an index by sender and sequence; today's stores a `u16` distance from the expiry.

| Structure | Addition |
|---|---|
| Header | Hold root, `v(hold count)`, `v(min_deadline_ms)` |
| Summary | Hold root and count, flagged by bit 30 of `account_count` |
| Witness | A crit-bit proof of holds. Balance count + 64 announces held data: totals where changed, else their hash. Tagged authorities for signers, freeze and recovery targets, and settled debtors. One hint per signature |
| Record | Held totals where changed, else their hash. Credits never open it, so history must retain the preimage |
| Change, genesis | Edit 7: one controller per shard. `recovery_delay_ms` |

## Steps

Paths are under `crates/`. A and B come first, then C and E. D needs C, and F needs E (and D to void).

| Step | Files, and what they assume today |
|---|---|
| A. Several credits | **One event per party:** `core/verify/src/{event,listing,chunk_events}.rs`. **One credit proof or height:** `core/verify/src/{verifier,payments}.rs`, `core/api` statuses, `node/gateway/src/service/status.rs`. **One destination:** `node/history/src/index/record.rs`, `sdk/client/src/tracker.rs`. **Transfers only:** `sdk/client/src/submission.rs`, `sdk/wallet/src/status.rs`, `sdk/payout/src/row.rs`, `core/verify/src/testing/model.rs`, `testing/sim/src/{load,checker/model,checker/records}.rs`, `testing/check`, `tools/load` |
| B. Several signers | **One signature:** `core/types/src/transaction.rs`, `core/api/src/transaction.rs`, `core/runtime/src/{execution,witness,witness_size}.rs`, `node/gateway/src/service/{submit,refusal}.rs`, `sdk/client/src/{signer,sender}.rs`, the Python binding. **One key:** `core/ledger/src/validation.rs`, `core/runtime/src/builder.rs`, `node/mempool/src/{admission,batch,pool}.rs`, `node/protocol/src/{peer/message,peer/multicast,replica/ingress,replica/handoff}.rs` (wire format). **Only senders have authorities:** `core/runtime/src/{partial_state,draft_state,witness_reader}.rs` |
| C. Payments | `core/ledger/src/operations/payment.rs`, `core/runtime/src/{receipts,grants}.rs`, `core/chain/src/head.rs`. Findings 2, 3, 6–9, 12, 13 |
| D. Holds | `operations/{hold,settle,release}.rs`, `core/ledger/src/{posting,apply,record}.rs`, `core/runtime/src/{holds/,snapshot.rs,replay.rs}`, `core/types/src/chunk.rs`, `tools/audit/src/{supply,trial_balance}.rs`. `revert_account` in `node/gateway/src/service/account.rs` keeps every current field but balances |
| E. Authorities | `operations/set_authority.rs`, `core/ledger/src/account.rs`, `core/api/src/{account,new_keys}.rs`, the sequence index |
| F. Controllers | `operations/{freeze,recover,close}.rs`, `core/types/src/{change,genesis}.rs`, `validate_sender` |
