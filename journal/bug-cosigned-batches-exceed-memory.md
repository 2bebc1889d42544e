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

## Open: the largest payments

The rewritten case `largest-payments` aborted the validator at its cap of about 480 MB in 9 of 9 runs, four of them with a release build from before the three limits above. The earlier form peaked at 122 MB on the same binary.
It sized its batches by their smallest payment, so they probably exceeded 4 MiB and were refused; two of the four batches of each case still are that large. The defect is therefore older than its test.

| Without the cap, two runs each | Peak resident MB |
|---|---|
| 16 connections for 3 s; for 15 s | 474 and 507; 490 and 559 |
| A lease of 16 times the body; of 32 times | 457 and 486; 435 and 459 |
| 4 connections | 357 and 447 |

The other replica of the shard, which got no request, reached 228 MB. So most of the memory is not that of requests, and its owner was not found. The cap is unchanged. The case now has its own test, which is expected to fail,
and lengthens the flood until it does. `largest-approvals` peaked at 291 to 301 MB in four further runs.
