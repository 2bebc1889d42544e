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

## Held amounts at a past height

**Problem.** A statement's opening and closing balances, and the SDKs' past reads, omitted held amounts.

| Option | Assessment |
|---|---|
| Held totals in each record | A credit does not open the authority, so its record cannot have them. Opening it breaks the bound on mandatory witnesses. Not built |
| Only the proved leaf at the height | A node runs one replay at a time, and a large shard has none at restored heights |
| Only the later events, reverted from the current leaf | Unbounded for a busy account and an old period |
| **One page of later events, then the leaf, then the remaining events** | Chosen for the SDK. No rule changed. Most accounts need two more requests. A period's opening continues from its closing |

The HTTP statement takes them from the same code as `?height=`. If a later gap in the history hides them and no node has the state, they are absent and the available
balances remain. Failing the statement would have lost what it could prove before. A model that read the code found a loop without an end if the current leaf is below the height. That is now an error.

## The receipt of a recovery

A completion is `applied` whether or not holds keep the account frozen. A further outcome would prove that offline too, but changes the outcome's encoding and every model.
Instead the SDK reads the proved account, and sets `is_account_frozen`. It is the recent status, because a repeated order needs to know what remains to be done.
A saved receipt and the event `recovered` still do not have it.

## No event for the settler

An account's events follow from its records, so an event for the settler needs its leaf in the witness and changes `records_root`. Anyone could also write into any
account's history for the price of a hold. The settler gets the id from the sender, or from the shard's `hold_created` events, which have the terms.

## A full shard

One run on 4 validators and 2 shards, with the development profile on a machine at a load average of about 100. The Python SDK created 65,536 holds with one expiry:
256 each for 128 accounts, and 16 each for 2,048.

| Step | Result |
|---|---|
| Filling | 42 s: 23 s of signing, and 19 s in six calls of `submit_attempts`. A block took up to 10,240. The next hold got `too_many_holds` |
| Release | The last was 16 blocks after the first block past the expiry. Each of 15 blocks had 1,438 to 6,689, and 4,369 on average |

The slow filling of [the trial](operations-trial.md#remaining-limits) did not recur. A client that waits a block for each hold would explain it, but its script was not kept.

The releases are limited by their quarter of the producer's budget. By the planner's rules, the next budget is the chunk's size times its ratio, so a chunk that fills a quarter raises it
only at a ratio above 4. Where an idle shard's budget is 1 MiB, a full shard thus needs 48 blocks by calculation. Giving releases the unused budget was not built: full chunks
aim at the second block, so a mass expiry would delay the shard's transfers, to return funds some seconds sooner after a hold of days.

## Benchmarks in three runs

All ran on an otherwise idle virtual machine with 32 AMD EPYC cores.

**Plain transfers.** The benchmark `roles` with 625,000 accounts, at 56244733, before the operations, and at 9db51dbc, in five alternating runs. The 218 commits between them
have other changes too. Witnesses have the same size.

| Median and range, µs | Before | After | Change |
|---|---|---|---|
| `build_chunk` | 5,669 (5,558 to 6,256) | 5,843 (5,703 to 6,477) | +3.1% |
| `validate_witness` | 24,624 (24,155 to 24,919) | 24,797 (24,290 to 25,089) | +0.7% |
| `execute_certified` | 3,985 (3,710 to 4,237) | 4,202 (4,074 to 4,442) | +5.4% |
| `commit` | 1,023 (960 to 1,082) | 994 (899 to 1,149) | -2.8% |
| One of each | 35,301 | 35,836 | +1.5% |

Each pair of ranges overlaps. These runs had `MALLOC_MMAP_THRESHOLD_=4194304 MALLOC_TRIM_THRESHOLD_=4000000000`. With glibc's defaults, three runs had +13% for `build_chunk`, +7% for
`validate_witness` and +51% for `execute_certified`, and the last remained with a node's threshold of 8 MiB. So the later commit's heap is trimmed between the steps of this
single-threaded benchmark. Whether a node's arenas are was not measured. Prefetching the leaves before `execute_certified` gained nothing (4,177 µs), and was dropped.

**The mix.** `scripts/benchmark --accounts 1000000 --set network.transport=quic --seconds 15` at 9db51dbc, with the four cases in turn.

| Workload | Offered | Finalized a second | Credit p99, s | Slowest operation's p99 less the transfers', ms |
|---|---|---|---|---|
| `skewed` | 60,000/s | 52,200, 54,700, 60,000 | 7.4, 5.3, 1.6 | |
| `skewed` | 72,000/s | 66,000, 53,000, 42,500 | 6.6, 11.4, 14.9 | |
| `wallet-mix` | 45,000/s | 44,900, 45,000, 43,700 | 2.1, 1.6, 1.7 | 11, 24, 42 |
| `wallet-mix` | 58,000/s | 53,300, 57,900, 47,200 | 4.7, 3.3, 7.2 | 333, 144, 280 |

The plain capacity is below 72,000/s in every run, so the mix reaches at least 62% of it at 45,000/s, with 95,600 open holds. In the first of those runs, 96% of the chunks were included,
which is below the 99% of `--capacity`. At 58,000/s the mix is overloaded, and exchanges and settlements then miss the 100 ms.
