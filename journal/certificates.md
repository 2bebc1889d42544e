# Cost of BLS certificates

Every validator verifies a block's 64 chunk certificates. With 800 validators that was the largest part
of a validator's CPU time.

Figures are from `cargo bench -p basalt-types` at `7c409fc`, on a 32-core Zen 3 with nothing else running.
Each is the median of 21 alternating samples in milliseconds, for 95 of 800 signers per certificate.

| Variant | One process | 32 processes | Decision |
|---|---|---|---|
| blst's randomized batch, as in `154d081` | 34.2, 34.1, 34.8 | 52, 51, 65 | |
| The verifier sums the signatures | 25.8, 25.7, 26.2 | 40, 39, 49 | |
| The same with cached sums of keys | 24.8, 24.7, 25.1 | 39, 37, 46 | Adopted for blocks |
| The block carries one summed signature, no cache | 24.8, 24.8, 25.0 | 39, 37, 47 | No |
| Randomized, with one multi-point multiplication and cached keys | 31.1, 31.1, 31.5 | 48, 49, 58 | Adopted for proposers |

| One certificate | Before | With cached keys and no randomizer |
|---|---|---|
| 95 signers, as an aggregator checks it | 1.31, 1.31, 1.31 | 1.19, 1.21, 1.21 |
| 550 signers, as for votes | 1.67, 1.68, 1.67 | 1.24, 1.27, 1.24 |

## Why the sum is sound

With proofs of possession, a valid sum proves that each listed signer signed its chunk hash. It does
not prove each signature's bytes: a proposer can add errors that cancel. No component reads one chunk
signature from a block. The seed reveal must be unique, so it and the acknowledgements keep their own
randomizer and subgroup check in the same product of pairings. A proposer still verifies exactly, since it
may later omit one of two certificates whose errors cancel.

## Not adopted

- **One signature in the block** saves another 1 ms and 3 kB, and would need separate formats for a
  certificate in a message and in a block.
- **One subgroup check of the random combination** would save 3.3 ms but is unsound: the cofactor is a
  multiple of 3, so a third of the verifiers would accept a point outside the subgroup. The plain sum
  needs only one check, and its verdict is deterministic.
- **More sharing of Miller loops.** They take 18.7 ms separately, 13.2 ms in blst's groups of 8, and
  12.8 ms in groups of 16, which would need unsafe calls to hash to the curve.
- **Windows of 8 keys** in place of 6 need three times the memory and showed no gain above the noise of
  a shared machine. Uncached key sums take 6.1 ms. The cache saves 1 ms of that and 0.3 ms per vote
  certificate, and grows to 1.7 MB for 800 validators.

Half of the remaining 25 ms is Miller loops, one per distinct message. Only fewer distinct messages
would remove them.

The figures above use signers in ascending order, but a chunk certificate lists them in the order of the
committee's draw, so real blocks almost never used the cache. `sum_keys` now sorts its input, and the
benchmark no longer does.
