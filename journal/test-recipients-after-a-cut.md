# The test of committees after a cut depended on one draw

**Found by** CI: `cut_region_costs_no_shard_two_blocks_in_a_row_and_leaves_no_long_committees` counted 41 recipients on seed 2, against 37 before the cut and a limit of 10% more.

**Cause.** The test averages the fifth and sixth block after the cut. These are the recipients per chunk on seeds 1 to 8, after a cut in both directions:

| Version | Fifth block | Sixth to ninth block |
|---|---|---|
| 5 | 36 to 43 | 37 |
| 6 | 36 to 46 | 37 |

In both versions the fifth block's manifests still leave out members, as they do during the cut, and eight committees are too few for a limit of 10%. The genesis hash of version 6 changed
the draws, and seed 2 got 45. The baseline also depended on the seed: it included height 5, which has 34 or 37 recipients, depending on when the network adds its spare seats.
Both rows are from the current code. Release 0.5.0 was not measured.

**Change.** The product is unchanged. The test keeps its blocks and its limit of 10%, but applies the limit to the mean of four cuts, one per region. A single cut may thus exceed it.
The baseline is from heights 6 and 7 of a network without faults. The seventh and eighth block must now be at the baseline after the first cut, and within 10% after each other one.
The old test had no such check, although the counts during a cut, about 39, are within its limit. The assertions on lost chunks are unchanged and cover the first cut.

**What failed.** Requiring the baseline after every cut. After a third or fourth cut, 3 of 10 seeds had 38 or 39 recipients, with no member left out and no growth.
Version 5 shows that too. Its cause was not traced.

**Cost.** The test simulates about three times as many blocks.

**Restored.** The excess was the optional spare seats, which cost more copies while a region is left out. Producers [no longer add them](members-in-an-outage.md) during an outage, so the limit of 10% applies to each cut again.
The 40 cuts of seeds 1 to 5 have 34 to 37 recipients.
