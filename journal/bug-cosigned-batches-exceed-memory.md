# Co-signed batches exceeded a validator's memory

**Found by** a model that extended the abuse test to the largest inputs of version 5. The test had only payments with 16 single-key signers. No release has the bug.

**How it showed.** Sixteen connections sent valid 4 MiB batches of holds and payments with 17 signers, half of them with 8 of 8 keys. The validator grew by 400 MB in 4 s, and aborted at its [cap](validator-memory.md#a-cap-by-the-kernel) in both runs.

**Cause.** Three limits counted transactions, and such a transaction has 136 signatures:

| Limit | Before | Now |
|---|---|---|
| Batches under verification | 32,768 transactions of any size | Eight signatures count as a transaction |
| One verification of signatures | Unlimited. The failed allocation fits a group of 32,776 | About 8,192 |
| The lease of a decoded body | At most 4 MiB | Up to six times the body, an estimate |

The three were not measured apart. A batch of plain transfers below 700 kB is unaffected.

**Test.** `basalt-faults abuse --light --cases largest-approvals`. With 16 connections the peak is now 336 to 385 MB in three runs, against a cap of about 480 MB. A light run uses four connections, which peaked at 147 to 280 MB in eight runs,
and was not tried on the old code.

**What remains.** On a saturated machine, that flood raised the honest credit p99 to between 6 and 7.3 s, and over 20 s, 22 of 300 honest requests needed a retry. The case has not run without `--light`.
No test fills a shard's 65,536 open holds under the cap, or caps the largest witnesses of a faulty producer.
