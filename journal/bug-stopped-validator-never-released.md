# The key of a removed validator that was gone could read the ledger for good

- **Found by:** the model that fixed the [early release](bug-release-before-history-handover.md), by reading.
- **How it showed:** A replica of the validator's shard had a gap that no node could fill. The validator was never released, so
  its key stayed admitted.
- **Cause:** A replica with a gap confirms only once the retired validator has answered that it lacks those heights too.
  A stopped one never answers, and the release was the only way to end its access.
- **Fix:** Access is separate from the release. After 300 block intervals of a handover that waits only for stalled backfills,
  each node restricts the key: it is sent nothing but requests, and only a node with a gap admits it. If it returns and supplies
  history, the restriction ends, and it is released as usual. This also covers a stolen key that connects and never answers.
- **Rejected:** A release by timeout. No node can tell a validator that is gone from one that is offline with the only copy, so
  that would strand the copy, and answer `not_retained` for history that exists. That history therefore stays retryable.
- **Test:** `stopped_validator_with_the_only_copy_loses_its_access_until_it_supplies_that_copy`,
  `restart_during_a_handover_does_not_restrict_the_retired_validator`.
- **Cost:** Two fields in the reports of wire version 5, and a second set in `data/released-validators`. A restricted node does
  not follow the chain, and so does not learn of a release for which it has nothing to supply.
