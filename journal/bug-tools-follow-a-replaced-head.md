# `export` backed up the replaced branch of a missed validator

- **Found by:** a model that tested the rules for replaced branches (fourth-branch-3).
- **How it showed:** A validator that a restore had missed answered clients, but reached no peer. A new backup took its branch and exited with 0, and `audit` and `trial-balance` waited for its height.
- **Cause:** The tools took the highest head on offer.
- **Fix:** A head that is dated before a lower one of its epoch proves two branches, so the tools refuse and say so. Choosing the later head would still have let that node supply the blocks.
- **Limit:** It needs both branches among the queried nodes, in one epoch, and a chain time that has passed the replaced head. The node's own answers are [a known issue](../README.md#known-issues).
- **Test:** `exports_nothing_while_a_node_serves_the_higher_head_of_a_replaced_branch`, seen failing.
- **Cost:** The tools fail until that node is stopped or has halted.
