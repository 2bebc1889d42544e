# Ed25519 without AVX-512 IFMA

One machine reached only 11,000 transfers/s. It was a Zen 3, where ed25519-zebra takes about four times
as long as commonware's IFMA code. In a profile at 21,500/s, square roots for decompressing `R` and `A`
took 21% of the machine, and the multiscalar multiplication 18%.

## Result

`cargo bench -p basalt-types` and `cargo bench -p basalt-node-protocol` on a 32-core Zen 3 with nothing else
running, at `7c409fc`, in milliseconds. In the last three rows, "zebra" is `154d081`, run in turn.

| Measure | zebra | Now | Now, with hints |
|---|---|---|---|
| 400 distinct senders | 7.9, 8.5, 7.8 | 6.1, 6.1, 6.0 | 3.2, 3.2, 3.2 |
| 2,000 distinct senders | 35.1, 37.9, 35.0 | 26.6, 26.9, 26.6 | 12.3, 12.3, 12.2 |
| 2,000 skewed senders | 33.0, 33.7, 32.9 | 24.9, 25.3, 24.9 | 11.4, 11.7, 11.4 |
| The same in 32 processes | 40, 52, 46 | 28, 41, 33 | 13, 19, 15 |
| Parts to endorsement, 400 transfers | 9.5, 9.0, 8.9 | 7.1, 7.1, 7.1 | 4.3, 4.3, 4.2 |
| The same, 1,560 transfers | 30.6, 30.5, 31.3 | 23.6, 23.2, 23.5 | 12.4, 12.5, 12.6 |
| `build_chunk`, 1,560 transfers | 3.1, 3.2, 3.2 | 3.0, 2.6, 2.7 | 14.8, 14.7, 14.9 |

- **Hints** are the `x` coordinates of `R` and `A`. A validator tests one with the curve equation and
  takes the square root if the test fails, so a hint cannot change a verdict. They cost 64 bytes a
  transfer, and the producer takes the roots once for the whole committee. With idle cores that saves
  CPU time but no latency. Validators with IFMA ignore them, hence `protocol.signature_hints`.
- **The point formulas and the bucket method are ours** (`ed25519/curve.rs`), because no fast library
  builds a point from coordinates. Field and scalar arithmetic, inversion and square roots are crrl's.
  Its author describes it as a research library without a guarantee for production. Tests compare
  decompression and sums with curve25519-dalek, and verdicts with zebra and commonware, including the
  196 small-order cases of ZIP-215, mixed orders and errors that cancel.
- **Randomizers have 64 bits**, as for BLS. They are secret and fresh, so an invalid batch passes
  with probability 2^-64 per verifier, and no offline search helps.

## Options

Measured on a shared Zen 5, with IFMA unused. Its speed varied by a factor of two with the load, which
probably comes from shared cores. Microseconds for 2,000 signatures, best run and (a busy median).

| Step | Library | µs |
|---|---|---|
| Decompress one point | curve25519-dalek 5.1.1 | 4.5 (7.0) |
| | solana-ed25519 0.3.0, two interleaved | 3.7 (7.2) |
| | crrl 0.9.0, four 64-bit limbs | 3.2 (4.3) |
| 280 squarings, as a model of that | crrl, one chain | 3.5 (4.3) |
| | crrl, two interleaved | 2.6 (4.5) |
| Multiscalar multiplication per signature, 63-bit randomizers | solana-ed25519, dalek's AVX2 backend | 5.1 (8.4) |
| | ark-ed25519 0.6.0, which accepts coordinates | 14.8 (25.1) |
| 32 mixed additions, of about 45 per signature | crrl field | 2.9 (5.8) |
| | The same with BMI2 and ADX, dispatched at run time | 2.8 (5.2) |
| Scalar arithmetic per signature | dalek | 0.7 (0.8) |
| SHA-512 per signature | sha2 | 0.2 |

| Whole batch of 2,000 | Time relative to zebra | Decision |
|---|---|---|
| solana-ed25519 with 63-bit randomizers | 0.83, and 0.94 when busy | Added in `fdfab05`, removed in `7c409fc` |
| crrl's own points, windows of 8 bits | 0.74 | The same commits. It accepts no hints and rejects ZIP-215 encodings |
| Our points, 128-bit randomizers | 0.75, 0.76, 0.80; with hints 0.39, 0.34, 0.36 | No |
| Our points, 64-bit randomizers | 0.70, 0.74, 0.74; with hints 0.30, 0.30, 0.32 | Adopted |
| The same without BMI2 and ADX | 0.74, 0.73, 0.72; with hints 0.37, 0.31, 0.35 | No |

- A wrong guess was that interleaving would halve decompression. It hides latency, which a busy core
  has no use for; fewer instructions help in both cases.
- dalek's AVX2 backend was already selected in the portable build. The medians of zebra with thin LTO,
  one codegen unit, fat LTO and `target-cpu=znver3` were 24.7, 22.9, 21.7 and 23.2 µs, and the best runs
  17.8, 21.9, 18.0 and 20.8: no gain above the noise. A BMI2 wrapper around dalek's decompression gained
  nothing either.
- zebra and commonware already merge repeated keys, and so does the new code. With skewed senders that
  saves about 6%.
- zebra is faster up to 16 signatures (2.4 times for one) and slower from 24, so it keeps the batches
  below 20.
- Hashing for 1,560 transfers takes 0.86 ms with AVX2 and needed no change.
- Not tried: keeping the hints from admission, which takes the same roots and would save the
  producer's 12 ms, and a cache of decompressed keys.

## A formally verified field

`e5c79c5` replaced crrl with fiat-crypto 0.3.0 (five 51-bit limbs) and dalek's scalars, and `60831b9`
reverted it. The condition for keeping it was a hinted batch within about 25% of crrl's time.
`cargo bench -p basalt-types` on the idle machine without IFMA, alternating with the parent commit, in milliseconds:

| Measure | crrl | fiat-crypto | Ratio of medians |
|---|---|---|---|
| 400 distinct senders, with hints | 3.2, 3.2, 3.9 | 4.2, 4.3, 4.3 | 1.34 |
| 2,000 distinct senders, with hints | 12.8, 12.7, 12.8 | 16.6, 16.7, 16.7 | 1.30 |
| 2,000 skewed senders, with hints | 12.1, 11.5, 11.3 | 15.4, 15.5, 17.0 | 1.35 |
| 2,000 distinct senders, no hints | 28.1, 27.7, 27.7 | 33.1, 33.5, 34.1 | 1.21 |
| Computing their hints | 15.2, 15.1, 15.1 | 17.3, 17.3, 17.6 | 1.15 |

On the shared Zen 5, the ratio for 2,000 hinted signatures was 1.45 to 1.66 in six runs. It was 1.47 to
1.59 with crrl's scalars, and 1.60 to 1.67 with fiat-crypto's four-limb multiplication, which has no
verified addition and was not inlined.

crrl stays, with more tests. Random operands almost never reach the rare carry paths, while a signer
chooses `y` and `s`. `ed25519/arithmetic_tests.rs` therefore compares crrl's operations with big integers on
2,125 operands at limb boundaries, and on all pairs of them for the field. The fuzz target `signatures`
compares verdicts. Neither found a difference, which is evidence and not a proof.
