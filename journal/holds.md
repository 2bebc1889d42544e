# Holds

**Problem.** A card authorization needed an escrow account and a job that returned its funds. [operations-review.md](operations-review.md) has the
design and the numbered findings. This file has the decisions that differ from it.

## Where open holds live

| Option | Assessment |
|---|---|
| A crit-bit set for each shard, and a hash of the held totals in the leaf (as reviewed) | Each operation needs a second proof, of about 13 levels or 440 bytes with 7,800 holds on a shard. Each credit to an account with holds grows by 32 bytes, and so do the witness and message limits (finding 11). Snapshots, slices, backups, replays and reads each need a new kind of part or proof. Not built |
| **In the authority of the hold's sender** | Chosen. The account's path is in the witness anyway, and a credit opens no authority, so finding 11 vanishes. Snapshots, restores and proofs of an account carry its holds unchanged. The cost: an operation opens all holds of that sender, once for each chunk, so a sender has at most 256, of 32 KiB together |

```text
extension = ... || held totals, never masked || (00 | 01 || H(105, open holds))
open hold = id of the transaction that created it || legs || v(settler) || expires_at_ms || valid_until_ms || reference
```

- A witness has the list only for the sender of a hold that the chunk creates, settles or releases. The list must yield the hash, which also proves an absence (15).
  A snapshot or an account proof always has it.
- The header and the summary have the shard's hold count: at most 65,536, and from half of that on, 16 for each sender (17).
- Replicas derive an index by expiry from the accounts. Nothing commits to it.
- Records have no held totals. A past read derives them like the other fields of the authority.

## Rules

| Operation | Invalid | Declined, in this order | Postings |
|---|---|---|---|
| Hold | As a payment. A settler on another shard. An expiry over 31 days after the last inclusion time | Deadline, expiry, unknown settler, freezes, recipients, funds, limits | Open the hold. Reserve each leg |
| Settle | A sender other than the settler, except a void by the controller. An amount above the held one | Expiry (not for a void), no open hold with this id and all these terms, a controller without a due recovery of a debited account (16), a frozen account with a positive amount | Release each leg whole. Debit and credit each positive amount. End the hold |
| Release | Any signature or replay key. An expiry height other than the last inclusion height. No such open hold. A parent timestamp that is not above the expiry. A height below `resume_height` (22) | Never (10) | Release each leg. End the hold |

A settlement releases and then debits, so a debit always means a payment, and the entries of a statement sum to the change of the available balance.
The expiry is a deadline of a hold and of a settlement that pays (12). Admission refuses every release: only producers add them.

## Attack on paper

A model that wrote none of it attacked the placement, and found no way to mint or to end a hold twice.

| Finding | Result |
|---|---|
| Anyone opens a list of 140 KB with a settlement of an invented id | The list has at most 32 KiB, and the mempool charges it to the settlement |
| One snapshot part can have all holds of its shard | `MAX_PART_BYTES` rose from 80 to 112 MiB |
| A completed recovery unfreezes the account, and the thief's accomplice then settles | The wallet refuses to complete while anything is held. The ledger does not, because a lost phone's card authorizations are honest. A co-signer's holds are only in its statement. [The trial](operations-trial.md#holds) replaced both decisions |
| A release has a nominal sender | It has `ReplayKey::Absent`, and lists of sent transactions skip it |

## Cost

Witness bytes for 1,000 operations with nonces and one leg, by scattered senders, on a shard of 65,536 accounts with 7,800 open holds:

| | Bytes each |
|---|---|
| Transfer | 206 |
| Hold | 215 |
| Settlement, all by one settler | 346 |
| Release, by adjacent senders | 190, so 1,379 fit a quarter of 1 MiB |

An account with one hold takes 92 more bytes in a snapshot, so 500,000 holds take 46 MB over all shards. A transfer from it takes 40 more bytes of witness,
however many holds it has, and a credit none. The encodings and hashes of chunks without holds did not change in the test vectors.

Plain transfers, in the benchmark `roles` with 20,000 accounts under callgrind, once before and once after: the witness has the same 520,322 bytes,
`build_chunk` takes 1.1% more instructions, and `validate_witness` 0.25% more. No time was measured.

## Faults found while building

- The simulator found that a release removed all pending transactions with payment ids of its account from the mempool, which took "no nonce" for a nonce.
- Reading showed that a submitted release, which has no signer, would have indexed a missing account in the API's check of its sender.
- With new seeds, the fuzzer made the store allocate 2 GiB for a page's extent in a corrupt snapshot. That fault was older.

## Not built

- A statement has no opening and closing held amounts, because records lack them. Its entries have every change, and a read at a past height has `held`.
- A release is optional, so the checkers verify no deadline for it. A scripted test does.

## Planted bugs

The simulator finds `excess-settlement`, `altered-hold`, `early-void`, `late-settlement` and `early-release`. The last one first went undetected: 48 runs had 20 forged
chunks with holds, and 3 with that defect. It is now half of the forgeries, in longer runs with fewer forged turns. A process run of 15 s missed `late-settlement`, which needs a settlement in the last five blocks before an expiry.
