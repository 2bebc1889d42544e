# Fuzzing

Release builds abort on a panic, so one panic in a decoder lets a peer, a client or a corrupt file
stop a node. Each decoder has one target, which runs under libFuzzer and in a seeded mutation test
(46,000 inputs in 5 s).

## Decisions

- **Integrity checks are recomputed.** The targets repair CRCs, a witness's final hash and a block's
  header hashes after mutation, so that inputs reach the code behind those checks. Skipping them
  under `cfg(fuzzing)` was not tried, because `cargo test` could then not replay a finding.
- **Memory is measured by a counting allocator.** libFuzzer's `-malloc_limit_mb` needs a sanitizer
  and does not apply to `cargo test`. The allocator found bug 2, far below the RSS limit.
- **Gateways run in virtual time, without sockets,** so a request that waits 30 s does not sleep.
- **One binary serves all targets.** Its cold build took 2 min 40 s on 8 shared cores.

## Runs

`scripts/fuzz`, without a sanitizer, on a 32-core machine with a load average of 15 to 55. The 100 s
runs continued from the corpora of the 30 s runs, with value profiling. The table omits the four runs
that ended in a finding. Total: 38,944,618 executions. Edges include dependencies.

| Target | Seconds | Executions | Edges |
|---|--:|--:|--:|
| `frames` | 130 | 828,402 | 130 |
| `message` | 130 | 3,046,966 | 2,945 |
| `erasure` | 130 | 226,379 | 959 |
| `witness` | 130 | 2,388,792 | 2,236 |
| `chunk` | 130 | 2,741,182 | 2,584 |
| `receipts` | 130 | 3,956,771 | 818 |
| `snapshot-part` | 130 | 3,049,020 | 744 |
| `block` | 130 | 2,201,230 | 1,887 |
| `checkpoint` | 130 | 2,152,429 | 1,341 |
| `log-segment` | 100 | 70,001 | 4,148 |
| `vote-log` | 130 | 97,359 | 2,996 |
| `voter-state` | 100 | 3,299,073 | 150 |
| `snapshot-file` | 100 | 136,671 | 3,300 |
| `index-file` | 100 | 142,528 | 1,234 |
| `peer-query` | 130 | 1,287,935 | 5,172 |
| `peer-reply` | 130 | 169,111 | 11,408 |
| `api-request` | 130 | 594,391 | 13,216 |
| `api-response` | 130 | 2,059,083 | 8,608 |
| `merkle-proof` | 130 | 3,880,113 | 272 |
| `genesis` | 130 | 1,890,524 | 2,612 |
| `csv` | 130 | 207,080 | 1,006 |
| `config` | 130 | 655,666 | 3,577 |
| `text-value` | 130 | 3,863,912 | 366 |

## Findings

All five need a file with valid checksums and invalid fields, which random corruption is unlikely to
produce. No peer, API or text target failed. `fuzz/regressions` has an input for each.

| | Input | Effect | Fix | Found by |
|---|---|---|---|---|
| 1 | A segment index with an offset near 2^64 | Overflow panic at every start | The end saturates, so the record is dropped | Both drivers |
| 2 | A 251-byte snapshot with a huge `account_count` | 6 MB allocated to list missing parts | Stop at the first missing part | libFuzzer |
| 3 | A snapshot with zero accounts | It loaded; replaying `OpenAccount` then panicked | `from_parts` rejects it | libFuzzer, second run |
| 4 | An index file with `first_height` above `last_height` | The rebuild never closed the gap | The file is deleted at opening | libFuzzer |
| 5 | A vote log with sequence number 2^64 - 1 | Overflow panic at the next vote | The file is recreated | Reading the code; 26,869 executions missed it |

## Gaps

- These runs are short, and inputs are at most 32 KiB, so the size limits of messages and request
  bodies are not reached.
- Signatures are not recomputed, and `message` does not drive a `Node`. The simulator's mutation test
  does both.
- TLS and hyper's connection handling are not fuzzed.
- `index-file` stops at the lookup. The code that proves an outcome trusts the transaction index of a
  record with a valid checksum, and would panic if it were out of range.
