# An upgraded validator admitted a key that 0.3.0 had released

- **Found by:** a model that retested the storage fixes (recheck-store-4).
- **How it showed:** During a rolling upgrade, a removed validator's key could follow the blocks and its shards' state again.
- **Cause:** 0.3.0 stores no release and confirms no history, so the new [handover](bug-release-before-history-handover.md)
  started again for every retired validator.
- **Fix:** A node without a file of releases [restricts](bug-stopped-validator-never-released.md) each validator that meets the
  rule of 0.3.0 at its stored head. A node with gaps still fetches from it, so the early releases of 0.3.0 do not become permanent.
- **Test:** `release_by_an_earlier_version_outlasts_the_upgrade`.
- **Cost:** Every node writes `data/released-validators` at its first start.
