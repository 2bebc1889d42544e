# A profile-guided build

## Problem

The network thread's profile is flat, and a wake-up costs about 300 µs whatever it carries. With a private copy of the code for each process it needed 8% more, so it probably waits for its instructions.
No source change shrinks the executed code of quinn, tokio, hyper and the protocol together, but a compiler that knows the branch counts does.

## Result

Ms per validator and second on the [local network](validator-cpu.md#problem), against a release build of d0606d97. Each column pair is two runs.

| Threads | Release | Trained on that network, at another rate | Release | `scripts/build-optimized` |
|---|---|---|---|---|
| All | 134.5 | 118.2 | 143.4 | 126.8 |
| Network | 57.2 | 47.6 | 62.6 | 54.1 |
| Validation | 21.5 | 20.2 | 22.3 | 20.9 |
| API | 18.0 | 14.9 | 19.0 | 14.8 |

The last column also has the changes to signature batches, which explain under 1 ms. The script trains on loopback, with one region, other sizes and half of the time with the wallet mix, so the gain does not depend on the benchmark.

**This script's build has not run on the reference network.** A run that was meant to measure it showed 1% less CPU time, but its binary was built from a stored profile in an environment with another symbol mangling. Only 14 of
the profile's 24,816 function names occurred in it, against 13,671 in a matching build, and LLVM ignores unknown names silently. An [earlier run](time-budget.md#questions-for-a-run-on-a-quarter-of-the-network) on a quarter network saved 18% of the network thread's time for each byte.

## Options

| Option | Verdict |
|---|---|
| A script that builds, trains and builds again | Chosen. It needs `llvm-profdata` and twice the time, so `cargo install` and the Dockerfile stay as they are |
| A committed profile, and `-Cprofile-use` for all builds | No. It is 6 to 9 MB for one compiler version, decays with each commit, fails silently as above, and stable cargo cannot limit the flag to release builds |
| Fat LTO with one codegen unit | Not repeated. It [gained 4%](time-budget.md#questions-for-a-run-on-a-quarter-of-the-network) of the network thread, for builds of 15 minutes |

**The hazard** is code for another CPU. A machine with IFMA never runs the portable signature code or the AVX2 hashing, and LLVM optimizes a function with a count of 0 for size. `llvm-profdata merge --sparse` omits such
functions instead. In a build that was trained with IFMA, `set_sqrt` and the AVX2 version of `compress_lanes` kept their sizes exactly, and `sum_terms` within 1%.
