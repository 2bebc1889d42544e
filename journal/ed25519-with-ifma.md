# Ed25519 with AVX-512 IFMA

With 16 validators, 16 shards and 6,000 transfers/s, commonware's batch verification took 63% of witness validation
and a quarter of all CPU time. Three quarters of it was the multiscalar multiplication. Every member does that work
between the start of a height and its endorsement, which is the interval that limits capacity.

Microseconds per signature of distinct senders, on a shared Zen 5. The variants alternate in one process; each figure
is the median of 31 batches, in three runs. `cargo bench -p basalt-crypto` compares the same functions.

| Signatures | commonware | The same with one codegen unit | Now | Now, with hints |
|---|---|---|---|---|
| 400 | 7.38, 8.15, 7.55 | 7.40, 8.85, 8.80 | 4.00, 4.41, 4.07 | 2.76, 3.06, 2.83 |
| 1,200 | 6.13, 5.97, 6.09 | 6.18, 7.39, 6.10 | 3.62, 3.61, 3.57 | 2.38, 2.39, 2.37 |
| 3,000 | 5.48, 5.52, 5.53 | 5.43, 5.38, 6.96 | 3.44, 3.48, 3.43 | 2.25, 2.23, 2.23 |

The batch equation, the ZIP-215 rules and the hints are now those of [the other CPUs](ed25519-without-ifma.md). Only
square roots and the sum have a second backend, `ed25519/ifma`.

- **A lane is a window, not a term.** commonware gives each lane its own copy of one window's buckets, and must merge
  eight copies of every window. With eight windows per vector nothing is merged, the buckets of all eight are summed
  together, and a term is a broadcast in place of a transposition.
- **Randomizers are signed 64-bit integers**, so each `R` takes exactly one vector addition. commonware's have 128 bits.
  The bound of 2^-64 per verifier is the one that other CPUs and BLS already had.
- **The field arithmetic is ours**, because no library exports eight-lane elements or its multiscalar multiplication.
  It has no branch and no rare carry path: two types state the limb bounds, and a test compares every operation with
  big integers at those bounds. crrl checks each square root and computes the final comparison. The only unsafe code
  is the two calls that require the CPU features.
- commonware keeps the batches below 12 signatures. In one run the two tied at 4 and 8, and ours took 0.86 of the time at 16.
- A wrong guess was that commonware was slow because its point operations are not inlined. One codegen unit gained nothing.
- Hints stay off by default with IFMA. They save 1.2 µs, and their 64 bytes cost 1.6 µs at an MTU of 1500.

What remains, for 800 signatures: buckets 37%, squarings 24%, SHA-512 7%, and the rest in conversions and scalars.

## Removed

Commit c42cdde has this code; a later one removed it. It saves about 4% of a reference machine's busy time at peak and
7% at 60,000/s (calculated). In exchange, every CPU would run the same unaudited point arithmetic, and an invalid batch
would pass with probability 2^-64 instead of 2^-128. The build with both IFMA changes used 128 CPU ms per validator and
second at peak against 149 before, on different clusters and with other changes in between.
