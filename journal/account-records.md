# Account records and the version-5 leaf

**Problem.** Nothing committed to an account's history. Two lying nodes could omit entries of a statement, and an omitted debit made a payout
pay again. The witness is the bottleneck, and a transfer touches about 2 leaves of it, so the leaf could grow only by a few bytes.

| Addition to the leaf | Witness bytes per transfer | Assessment |
|---|---|---|
| None | 0 | Completeness needs evidence from every chunk, 86,400 a day |
| Count and running hash | +54, estimated | Cannot cover the inclusion height, and middle pages need past states |
| Mountain range | +250, estimated | Too large |
| A digest folded into the authority hash | 0 | Unsound with XOR or addition |
| **The height of the previous record** | **+8.8, measured** | Chosen. Each chunk header commits to its records, which the committee derives |

## Encodings

- **Trailing zeros.** Leaves are hashed with zero padding, so a field may be omitted only at the end. Every existing leaf keeps its hash, and the
  activation rewrites no state. The positions of a sequence number, a status, several keys and held totals are fixed too. They have no
  code, because a field that is always zero adds no byte.
- **No new snapshot format.** An account's encoding adds 64 to its balance count for each trailing field. Accounts without a record keep
  their bytes, so a node of 0.4.0 reads the snapshots of this release until the activation, and rejects later ones.
- **The body needs no version.** Bit 31 of its first count announces the records. Replicas execute without the chain state, so the body also
  stores each batch's credit height.
- **The witness has a distance, not a height.** It is shorter for every account that was active in the last 24 days, and never longer.
- **No record count in the header.** A record's hash cannot equal an inner node, so a path proves membership under any count.

## The size limit

A genesis is valid if its mandatory credits fit `max_witness_bytes`, and pointers could break that. The first design left pointer bytes out of the
count. Every size check and the relays would then have needed two sizes, and the transport a bound of 30% above the limit. Instead the limit
rises by 10 bytes for each mandatory credit. Producers still fill only `max_witness_bytes`. A record can be longer than
its leaf in the witness, so by calculation a body can exceed its witness by a tenth, and the limit of a reply between gateways rose to 9.25 MiB.

## Transfers that wait

A leaf can lack funds that its account has under the credit overlay. The mempool would have ranked such a transfer last, as a probable decline,
so its forecast now adds the counted credits of the latest two inboxes. That can count a credit twice. It only orders work, and a sender with any
funds can as well send transfers that apply.

While a shard cannot decline, probable declines would fill half of each producer's candidates and then be skipped. They follow the others
instead, and do not count as a backlog.

If the inbox exceeds the budget, a producer reserves up to half of it for the batches that fund its candidates. Selecting those batches first
was written and dropped: the oldest batch nearly always has a due segment, so it must precede them, and it then fills the budget.

## Cost

`cargo bench -p basalt-runtime --bench records` runs the same chunks of 400 transfers under both versions, in a shard of 625,000 accounts after one year.

| Bytes per transfer | Version 4 | Version 5 |
|---|---|---|
| Witness | 777.5 | 786.3 (+1.14%) |
| Stored body | 112.0 | 136.1 |

The times below are three runs of the development profile (`opt-level = 1`) on 32 shared cores at a load average of about 50, so they overstate a release build.

| Added time for one chunk, µs | Runs | Version 4 in the same runs |
|---|---|---|
| Build | 287, 282, 371 | 1,993, 1,612, 2,895 |
| Validate the witness | 226, 280, 357 | 4,015, 3,414, 4,908 |
| Execute on a replica | 253, 242, 334 | 1,041, 916, 1,413 |

## Checks

The simulator's model derives every record without postings, and `scripts/planted-bugs` has three mutations for it. A script that followed only
`docs/ledger.md` reproduced the leaves and the roots in `clients/test-vectors.json`.
