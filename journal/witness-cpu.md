# CPU cost of the witness path

At 100,000 transfers/s, 4-core virtual machines spent 19 ms of CPU time per witness check, only 45% of
it in signatures. Building and encoding a hot shard's chunk took 100 ms on the critical path.

Figures come from `cargo bench -p basalt-node-protocol` on a shared 32-core AMD EPYC with AVX-512 IFMA, at
load averages of 41 to 53. Transfers are uniform, and a member lacks two data parts. Each figure is
the median of 61 chunks. One binary per change ran side by side, three times. Unchanged code varied by
up to 90% between processes, so validation is given relative to the signature batch that alternates
with it. *Retained* means that glibc's mmap and trim thresholds were raised, as they are in a node.

## Each change against the version before it

| Change | Measure, transfers | Before | After |
|---|---|---|---|
| Interpolate only the missing parts | decode, 400, retained, ms | 0.58, 0.50, 0.46 | 0.06, 0.08, 0.07 |
| | decode, 1,560, retained, ms | 1.00, 1.20, 1.05 | 0.20, 0.19, 0.30 |
| | decode, 7,500, ms | 8.1, 10.7, 6.9 | 3.0, 3.1, 2.4 |
| Encode in 2 kB stripes, pad only the last part | encode, 7,500, ms | 5.1, 6.1, 6.6 | 3.2, 2.9, 2.6 |
| | encode, 1,560, retained, ms | 0.80, 0.88, 0.84 | 0.86, 0.82, 0.82 |
| Signatures on up to four threads | validate, 7,500, wall ms | 63, 58, 50 | 39, 43, 40 |
| SIMD hashes of short inputs and receipt paths | validate / signatures, 400, retained | 1.41, 1.39, 1.49 | 1.32, 1.36, 1.39 |
| | the same, 1,560 | 1.39, 1.41, 1.46 | 1.29, 1.36, 1.44 |
| | build, 7,500, ms | 31, 35, 39 | 34, 33, 31 |
| No copy of the state proof or of the body | validate / signatures, 400, retained | 1.32, 1.36, 1.39 | 1.35, 1.37, 1.39 |
| | the same, 1,560 | 1.29, 1.36, 1.44 | 1.35, 1.31, 1.33 |
| | build, 7,500, ms | 34, 33, 31 | 29, 31, 30 |
| Selection with bitmaps and foldhash | build, 7,500, ms | 29, 31, 30 | 25, 28, 24 |

- The stripes save only page faults. The removed copies show no gain in validation above the noise.
- Interpolation costs one pass over the witness per missing part, while the FFT decoder has a fixed
  cost. By extrapolation they tie at about 10 missing parts of 15, and the worst layout (8 MiB with
  all 128 data parts missing) takes about 0.1 s. No FFT fallback is kept.
- The threads had no idle cores in these runs. Signatures start after all hashing, so that a witness
  with an invalid proof or header costs no signature check. Overlapping them was not tried.
- `hash_many` of the blake3 crate accepts only whole blocks, and padding the inputs would change the
  hashes. `basalt-trie` therefore has the compression function as a loop over 16 lanes, which the
  compiler vectorizes for each target of `multiversion`.
- A part is still copied to be hashed. Verifying the parts of 1,560 transfers, manifest included,
  took 297 µs against 324 µs for its primitives, so the copy is below the noise.

## From parts to endorsement

The goal for 400 transfers is at most 1.25 times the sum of the primitives. The primitives follow the
faster algorithms: field multiplications in place of the FFT decoder, and one SIMD lane for each block
of a short input. The second also lowers the denominator of `cargo bench -p basalt-runtime`.

| Mmap and trim thresholds | 400 transfers | 1,560 transfers |
|---|---|---|
| 16 and 32 MiB, as in a node | 1.22, 1.22, 1.28 | 1.29, 1.29, 1.27 |
| 32 and 64 MiB | 1.25, 1.25, 1.21 | 1.29, 1.24, 1.23 |
| glibc defaults | 1.28, 1.29, 1.31 | 1.43, 1.35, 1.46 |

With retained memory, the whole check of 400 transfers fell from 1.93, 1.82 and 1.87 times its
signature batch to 1.56, 1.55 and 1.53. For 1,560 transfers it fell from 1.63, 1.65 and 1.65 to 1.49,
1.43 and 1.40.

A wrong guess was that smaller temporary buffers would avoid page faults under the glibc defaults. A
run with 1,560 transfers had 69,600 faults before the changes, 71,600 after them, and 26,300 with the
thresholds of a node. The remaining profile outside signatures is flat.

## Second pass: allocations and branch misses

The ratio still measured 1.24, 1.29 and 1.24. A profile showed `malloc` and `free`, branches on
random indexes, and stalls from moving just-decoded values. Commit `951d99c` changes no format,
workload or list of primitives.

Each row adds one change. Its figure is the median over 201 chunks of each chunk's own ratio, in three
runs at load averages of 24 to 79. Differences below 0.02 are within the noise.

| Version | Parts to endorsement / primitives, 400 transfers |
|---|---|
| `154d081` | 1.220, 1.217, 1.223 |
| The first nonce range is inline during execution; stored accounts keep the 8-byte pointer | 1.208, 1.201, 1.202 |
| References of up to 24 bytes are inline | 1.201, 1.200, 1.187 |
| Proof levels are paired without branches | 1.177, 1.191, 1.205 |
| One-block leaves use `hash_many` | 1.184, 1.171, 1.180 |
| A hash map finds leaves, in place of binary search | 1.157, 1.177, 1.167 |
| Proof levels are hashed in place, 64 aligned pairs at a time | 1.173, 1.179, 1.162 |
| Varints are written up to four bytes at a time | 1.164, 1.182, 1.178 |
| Fewer temporary lists for receipt batches | 1.147, 1.175, 1.165 |
| AVX2 XOR and 12 kB stripes in interpolation; parts hashed without a copy | 1.149, 1.162, 1.162 |
| Authorities and leaves in separate lists; balances decoded in place | 1.172, 1.150, 1.164 |

The first five changes gain about 0.01 each. None of the last five is measurable alone. Hashing a part
without a copy changes the wire format to save about 10 µs, so it was not committed.

`cargo bench -p basalt-node-protocol -- 400`, old and new in turn:

| CPU, glibc thresholds | `154d081` | After |
|---|---|---|
| With IFMA, shared, as in a node | 1.21, 1.23, 1.25, 1.23, 1.19, 1.21 | 1.16, 1.19, 1.16, 1.15, 1.17, 1.17 |
| With IFMA, shared, defaults (side by side) | 1.22, 1.23, 1.22, 1.22, 1.22, 1.24, 1.29 | 1.27, 1.31, 1.19, 1.18, 1.26, 1.15, 1.18 |
| Without IFMA, idle, as in a node | 1.12, 1.07, 1.06 | 1.06, 1.06, 1.06 |

The glibc defaults show no reliable gain, probably because of page faults. No node uses them, so the
benchmark now restarts itself with a node's thresholds.

What remains, in microseconds, from temporary timers in a run with 2,079 for signatures: old root 128,
new root 123, execution 54, body hash and header 37, leaves 35, incoming batches 34, outgoing batches 34,
transactions 21, outcomes 12. Pure hashing is 211 of these 478.

## Published microbenchmarks

These microbenchmarks were last run on release 0.1.0, on a machine with IFMA:

| `cargo bench -p` | Measure, for 400 uniform transfers in 625,000 accounts | Target | Three runs of release 0.1.0 |
|---|---|---|---|
| `basalt-protocol` | Parts to endorsement, over the sum of its primitives | 1.25 | 1.19, 1.20, 1.19 |
| `basalt-runtime` | Witness bytes per transfer | 850 | 775; 839 with signature hints |
| `basalt-runtime` | State proof against `eth_trie` | 3 times smaller, 20 times faster | 3.25 times; 79, 75 and 90 times |

## The payment proof

The benchmarks above use nonces. With payment ids, a member built the proved part of the payment set from the nodes that a replica keeps: one allocation, atomic
counts and a scalar hash for each, before and after the insertions. For ids from a backlog that took over half of the validation.

Members and producers now keep those nodes in flat arrays and hash them a level at a time in SIMD lanes. Insertion and pruning are generic over both
representations. No format changed. The workload is that of [the breakdown](witness.md#what-a-witness-of-the-reference-workload-consists-of), with the two binaries side by side on a busy machine.

| Transfers, creation times | Validation / signatures, before | After | Validation in the last run, ms |
|---|---|---|---|
| 390, new | 1.57, 1.56, 1.58 | 1.46, 1.45, 1.49 | 3.4 and 2.6 |
| 1,200, new | 1.67, 1.64, 1.64 | 1.45, 1.45, 1.46 | 7.2 and 6.3 |
| 1,200, over 10 s | 2.78, 2.89 | 1.94, 1.74 | 12.9 and 7.4 |
| 1,200, over 60 s | 3.78, 3.67, 3.86 | 1.98, 1.98, 1.99 | 17.8 and 8.5 |

Four earlier runs at load averages of 60 to 130 showed no gain for 390 new ids, and varied by a factor of two. A build with ids over 60 s fell from 17 to 21 ms to 12 to 15.
A replica's execution is unchanged. The signature library already merges the terms of a repeated sender, so skew offers no further gain.
