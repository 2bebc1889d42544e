# Pairings with AVX-512 IFMA

On a machine of the reference network, verifying the block took 7% of all four cores, idle or at 50,000 transfers/s.
That was 40% of the busy time when idle and a quarter under load, more than twice all witness validation.
[Half of it is Miller loops](certificates.md), which are the same instructions for every certificate.

`bls/ifma` runs eight of them at once. Milliseconds on a shared Zen 5, for about 53 of 800 signers per certificate.
The variants alternate in one process; each figure is the median of 21 samples, in three runs.

| Summed and separate claims | blst | With IFMA |
|---|---|---|
| 64 and 2, as in a block | 25.6, 27.8, 26.8 | 16.5, 17.5, 17.1 |
| 16 and 0 | 6.7, 6.8, 7.1 | 5.1, 5.2, 5.4 |
| 1 and 1 | 1.73, 1.73, 1.73 | 2.00, 1.96, 1.96; not used |

- blst keeps every product of up to four pairs, so a commit or a vote certificate never uses the new code. The signature's
  pair now shares the loop of the others, which takes one certificate from 1.20, 1.21 and 1.25 to 1.11, 1.10 and 1.13.
- blst also keeps decoding, subgroup checks, hashing to the curve, key sums and the final exponentiation. The new code
  has no branch on a value, and its limb bounds follow from the formulas alone. A test compares its result with blst's
  pairings for every count up to 70.
- The extension field is plain polynomials, and each coefficient is one sum of products with one Montgomery reduction.
  For a line that takes about as many multiplier instructions as Karatsuba's method on the usual tower (10,800 against
  10,300, counted), and needs far less code.

What remains: hashing to the curve and decompression about 40%, Miller loops 35% and key sums 15%. The first and
last could also use the lanes, but would move the hash's constants and the exceptional cases of addition out of blst.

## Removed

Commit 22f455f has this code; a later one removed it. It saves 10 ms per validator and block, or about 5% of a reference
machine's busy time at peak (calculated). That does not justify replacing an audited library with our own field
arithmetic in the check on which every chunk certificate rests. It is worth restoring after an external audit.
