# A promise check for version 5, written from the docs

**Problem.** The probe clients and the audit use the product's own verifier, so they share its mistakes, and nothing showed that
the docs suffice for another one. `tests/promise_check` is a model-written checker of 0.4.0, extended from the docs and the test
vectors by a model that wrote none of version 5. Its README lists the promises.

## Gaps in the docs

| Gap | Found by |
|---|---|
| A batch's encoding and hashes were only a link to the source | Writing the inbox proof |
| A past balance's proof has `history` instead of `inbox` | Over 200 failed proofs in the first run |
| Credits are ordered by "position", which is the source's execution order and not the batch's sorted one | 19 listings that differed from the model |

Wrong guesses of the checker: a reported opening need not name a height two blocks later, so the check reads the head instead; and
a chunk's body lists batches in the order of the inbox, while events follow the batch ids.

## Runs

Dev builds, 16 validators, 3 observers, 4 shards, 300 transfers/s with bursts of 2,000/s, on 32 cores that other builds shared. No
run had a wrong answer.

| Seed | Commit | Faults | Requests | Load average | Result |
|---|---|---|---|---|---|
| 2 | 469a42a8 | A change, kills, late chunks, a restart of the chain | 9,235 before it | 65 to 80 | Pass |
| 3 | 469a42a8 | 16 of the default schedule, with replica repair and a restore from an observer | 48,646 | 37 to 80 | Pass |
| 4 | 469a42a8 | A rolling upgrade from 0.4.0, then lost disks and kills | 32,270 | 37 to 127 | Pass |
| 5 | 469a42a8 | 8 before and 10 after a restart of the chain | 35,631 before it | 46 to 424 | Pass |
| 6 | 469a42a8 | Stalls and slow links, with 200,000 accounts and 2 partial batches | 17,611 | 119 to 203 | Pass |
| 7 | d09dd7b7 | Forging validators | 10,985 | 136 to 463 | No recovery of one forger |
| 7 | d09dd7b7 | Forgers, wrong clocks, a retention and an archive | 35,093 | 249 to 453 | Pass |
| 9 | e72da321 | 3 before and 4 after a restart of the chain | 15,413 before it | 249 to 265 | Pass |
| 10 | e72da321 | The default schedule | 78,107 | 221 to 265 | No recovery from the last fault |
| 10 | e72da321 | The same, without the last fault, which the corrected limit omits | 40,303 | 180 at the start | Pass |

Both failures were the runner's, and no timeout or seed changed:

- **Seed 7.** Nine peers had banned the forger for the documented 10 minutes. The runner now requires the honest nodes to recover
  first, and all nodes after their restart.
- **Seed 10.** The last fault wiped 34% of stake, so the chain halted as documented. Its limit of a third used the genesis
  placement, which a repair had changed. It now uses the current one.

`check_mutations.py` detected 112 of 113 alterations of the run with seed 2. The other asked for a time that the recorded proof
also answered; its replacement is detected.

Not run: power loss with unsynced writes, 64 shards with 130 validators, pruned payment ids, and a restart after a fork.

## Tests that the single client had lost

The Python verifier and payout went with their tests. Three cases had no equal in Rust, and have one now: a sorted lock or payment
must match no row with an id, a look-up with withheld outcomes proves no id unused, and exactly two-thirds of stake are no quorum.
