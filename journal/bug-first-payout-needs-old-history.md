# On an upgraded chain with a retention, a new account cannot pay out

Found by a model that tested the operator's tools. **Not fixed.** Nothing is paid twice, and an archive avoids it.

Heights before version 5 have no lock pointers, so a run scans them, unless a retained block shows that the sender did not exist yet. Once its opening is pruned, nothing does.

| Attempt, on paper | Why not |
|---|---|
| The sender's leaf | An account without locks has the same fields whether it was opened before or after the activation |
| The proof of the activation's epoch, which clients keep | Its header commits to the shards' account counts, but their summaries are pruned with the block |
| An option that states that the payout is new | A false statement pays again, which is why [the last such option](payout-names.md#no-claims-about-history) was removed |
| Keep that block's summaries for ever, and sync them | Would work for chains that still have it. It needs a new stored item, peer message and route, and was not built |

`account_of_version_5_needs_no_history_before_that_version` shows it, and is expected to fail.
