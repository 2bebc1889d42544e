# Witness format and execution cost

Over 100 validators check each witness. The goals, for 400 uniform transfers and their credits in
625,000 accounts: 850 bytes a transfer, validation within 1.15 times its primitives, and a build of
1.5 ms with cold caches.

Figures come from `cargo bench -p basalt-runtime` on a shared 32-core AMD EPYC with AVX-512 IFMA, at
load averages of 11 to 33. Each is the median of 101 chunks (21 for state proofs). The same binary
varied by 30%. The workload has two currencies, 12-byte references and one new nonce gap per sender.

## Design

- Every role extracts the same partial state (touched leaves and one multiproof) and runs the same
  `apply_chunk`. The touched set does not depend on outcomes, so the witness needs no leaf indexes.
- The producer selects first, without balances, and then executes strictly. This needs no rollback.
  The cost: a declined transfer occupies a granted credit that is not sent.
- An opening touches the last leaf, whose path also proves the appended leaves.
- Leaves are padded to whole BLAKE3 blocks, because `hash_many` accepts only those.
- The witness ends with the chunk hash. Without it, altered demands would give another valid chunk.

## Results (three concurrent runs)

| Measure | Result | Goal |
|---|---|---|
| Witness per transfer | 775 bytes | met |
| State proof against eth_trie, size | 256 kB against 834 kB: 3.25 times | met |
| The same, time to check | 0.18 to 0.19 ms against 12 to 13 ms: 66 to 70 times | met |
| Resident memory with one shard | 90 MB | met |
| `build_chunk`, cold | 1.73, 1.29, 1.73 ms | missed in two runs |
| `validate_witness` | 3.33, 2.56, 3.34 ms: 1.28, 1.24, 1.28 times its primitives | missed |
| `execute_certified` | 0.8 to 1.1 ms | |
| `commit` while every page is shared with a frozen state | 1.4 to 1.8 ms | |
| `freeze` | 0.3 ms | |

## Changes tried

Each row adds one change. The four binaries ran side by side three times, at a load average of 33.

| Version | Cold build, ms | Validation / primitives |
|---|---|---|
| First version | 2.35, 2.07, 2.36 | 1.35, 1.34, 1.35 |
| Only replicas record the new trie nodes | 2.40, 2.50, 2.20 | 1.28, 1.27, 1.25 |
| The producer prefetches accounts | 1.93, 2.04, 2.09 | 1.35, 1.34, 1.25 |
| Sorted receipt grouping, scalar hash of a single node | 2.12, 2.07, 1.78 | 1.26, 1.28, 1.31 |

Only prefetching shows a gain, about 0.3 ms. The ratio follows the noise: it is lower whenever other
load slows the signatures. A wrong guess was that validation paid for reloading the curve code after
the cache eviction: a warm-up run did not lower the ratio (1.31 without it).

Temporary timers in `validate_witness`, without cache eviction, in microseconds: signatures 2,113,
old root 149, new root 147, transactions 110, incoming batches 95, body hash and outcomes root 95,
outcome leaves and outgoing batches 81, other decoding 72, the rest 27. Pure hashing is about 370 of
the 776 outside signatures, and no step dominates the remainder.
After the changes in [witness-cpu.md](witness-cpu.md), the ratio is 1.21, 1.21 and 1.21, over a
denominator that they also lowered. The goal of 1.15 for this step alone is still missed.

## Fewer bytes

Each row changes only its subject, for 400 transfers. At 200 Mbit/s, 10 bytes a transfer take 0.16 ms.

| Format | Bytes per transfer | CPU time of a validator | Decision |
|---|---|---|---|
| Varints | 775 | Whole check: 1.158, 1.140, 1.150 times its primitives | Adopted |
| Fixed-width integers, 4-byte counts | 843 | 1.154, 1.140, 1.141 | No: 8.6% more bytes for no measurable gain |
| Separate signatures | 775 | Signatures with IFMA: 2.4, 2.4, 3.8 ms | Adopted |
| Half-aggregated signatures | 743 | 8.7, 8.8, 13.4 ms | No: 6 ms of CPU to save 0.5 ms of transmission |
| Signature hints | 839 | See [ed25519-without-ifma.md](ed25519-without-ifma.md) | Only without IFMA |

Half-aggregation replaces all `s` halves with one random combination. commonware's curve crate does
not export its multiscalar multiplication, so the benchmark uses curve25519-dalek's default build.

Our portable verifier would not change the decision. Public coefficients need 128 bits, and with
randomizers of that size it does the same curve operations as half-aggregation. It then took 2.7, 2.9
and 2.9 times as long as the IFMA batch, and 1.6, 1.5 and 1.6 times with hints, which add more bytes
than half-aggregation saves. Reconsider if the fast library exports its arithmetic.

## What a witness of the reference workload consists of

A throwaway program built chunks of the `witness` benchmark's shard with skewed accounts, payment ids, no references, all credits in the transfer
witness, and 1,400 s of earlier ids. Figures are bytes per transfer, as medians of 41 chunks.

| Part | 390 transfers | 1,200 transfers | Can an encoding shrink it? |
|---|---|---|---|
| Hashes of the state proof | 477 | 366 | No |
| Signatures | 64 | 64 | By half, for three times the CPU time |
| Key or authority hash of each leaf | 53 | 48 | No |
| Details hash and path of each batch | 36 | 12 | Only with other commitments |
| Other fields of the transactions | 33 | 33 | By about 10, with times and heights as differences (estimated) |
| Balances | 12 | 11 | No |
| Credits | 7 | 6 | By about 1 |
| Payment proof of new ids | 5 | 4 | No |
| Total | 687 | 546 | |

`xz -9` saves 7.0% and 5.2%. That overstates it, because the benchmark's balances are equal and its batch paths repeat. No encoding reaches 8%, so none was built.
Each further saving needs another state tree, such as one that keeps active accounts adjacent.

A backlog costs more than any encoding saves. If a chunk's ids are scattered over the last 10 s, its payment proof has 129 bytes per transfer, and over
60 s it has 216, at either size. A full chunk then holds 19% or 28% fewer of 1,200 transfers. Selecting adjacent creation times among the five heights of a full pool
would save about 80 of those bytes (estimated). It needs an order that a backdated id cannot exploit, and was not built.

## At 1,560 transfers over 3.1 million accounts

A script counted the proof hashes of a typical shard, in one block for each figure, or the last ten for a moving trie. Figures are bytes per transfer. The other parts are estimated
from the table above; the totals agree with a cluster's 600 to 700 and with the 795 of `cargo bench -p basalt-runtime --bench roles`.

| Part | Skewed | Uniform |
|---|---|---|
| Hashes of the state proof | 486 | 580 |
| Leaves: key or authority hash, balances and pointer (1.6 and 2.0 leaves) | 74 | 92 |
| Signature | 64 | 64 |
| Other fields of the transaction, and its credit | 40 | 40 |
| Batch paths and the payment proof | 14 | 14 |

Differences for times and heights would save about 10 bytes, or 1.5%. No other field has redundancy, so the encoding stays.

**A trie that keeps active accounts together** is not worth a migration. In the model, leaves name their accounts, and a chunk may swap a touched leaf into a ring of consecutive positions.

| Hash bytes, with the displaced leaves and 3 bytes for each position | Skewed | Uniform |
|---|---|---|
| Today | 486 | 580 |
| Leaves sorted by their true rank, which no node knows | 381 | 580 |
| Ring of 65,536, every touched leaf moves | 488 | 649 |
| Ring of 65,536, a tenth move | 460 | 593 |
| Ring of 262,144, a tenth move | 437 | 593 |

The best real policy saves 7% of a skewed witness and adds 2% to a uniform one. Even the true ranking saves only 16%, because two-thirds of Zipf 0.8's senders lie beyond the first million ranks.
In exchange every proof, snapshot and replay would need a map from accounts to positions.

**Applying credits every few blocks** needs no new rule, because counted credits may wait. Every second block saves 3% of a skewed witness, and every fourth 5%; uniform ones save 1 and 3%. But the
largest witness grows by 26 and 77%, and a block waits for that one. Proofs of balances would also grow with the inbox. Not built.
