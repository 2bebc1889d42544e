# Chunk budgets overshot under overload

- **Found by** CI: `load::overload_gives_steady_blocks` on seed 2, once genesis version 4 drew other committees.
- **Symptom.** At 90,000 transfers/s, included chunks covered 139 of 144 heights, where the test requires over 97%. The chunks of all shards grew together until most
  missed their second block, and some were built again. Of seeds 1 to 16, 0.3.0 fails on 6 and 10, and a409e5d on 2 and 8.
- **Cause.** A budget counts operations, but a chunk is built to a size in bytes. Each replica converted with the bytes of an operation in its own last chunk, which
  was many turns old, or with the initial 300. An operation of a large chunk had 170 to 230, so a budget of about 100 operations gave a chunk of 163, in every shard at once.
- **Fix.** The conversion uses the median of the replica's own value and those that blocks report for the shard's last two chunks. Nobody verifies those, but a
  single false one only selects one of the true values, and two move the result by at most a factor of 2.
- **Result.** Seeds 1 to 12 cover 142 to 144 heights at 65,400 to 75,500/s, and all 144 with slow links. No shard misses more than 2 blocks in a row.
- **Tests.** The planner's two unit tests of reported sizes.
- **Cost.** None in the simulator. [Real processes](bug-backlog-never-drains.md) were measured only together with other changes.

| Other attempt, 4 to 6 seeds | Result |
|---|---|
| No increase after a certificate that is past its target | 141 to 144 heights and a gap of 3 blocks; no gain on top of the fix. [Earlier attempts](test-limits.md) |
| Only the latest reported size | As good as the fix, but one faulty producer or proposer would set it |

## Full and empty blocks still alternate

An overloaded shard has a chunk in every second block, by [design](late-inclusion.md), and most shards enter that cycle together. The check of 0.2.0, a chunk of
97% of shards in each block, therefore cannot hold at 90,000/s. Neither attempt to meet it was adopted:

| Attempt, 4 to 6 seeds | Result |
|---|---|
| A target of 500 ms, so that chunks aim at their own block | 37,400 to 44,900/s, which is below the test's 50,000. One seed had 95% of chunks |
| After a block of late chunks, half of the shards build one small chunk, to shift their cycle | 63,000 to 70,200/s and 2 s more latency. Five of six seeds still had an empty or nearly empty block |

`load_below_the_capacity_of_one_block_gives_steady_full_blocks` has both checks of 0.2.0, at 36,000/s, and at 16,000/s with slow links. Alternating
blocks fail it. It was once lowered to 30,000/s after it failed; [that failure is fixed](bug-one-omission-empties-next-block.md) and the rate is restored. `overload_gives_steady_blocks` now allows a gap of 2 blocks instead of 3, and requires a mean cycle under 2.23 blocks. A first
form of that, 45% of the chunks in its interval, failed on seed 11 with 44.4%.

The test of 0.2.0, with its rates under overload, is the expected failure `overload_gives_steady_full_blocks`.

## 32 currencies under overload

A tester's lead, and no bug so far. The credit limits are fitted to the largest leaves, and `the_most_mandatory_credits_with_the_largest_leaves_fit_the_default_limit` builds that chunk.
`backlog_in_all_currencies_drains_and_credits_each_transfer_once` overloads a mempool by bytes and by grants, and passed without a change. No real processes ran with 32 currencies.
