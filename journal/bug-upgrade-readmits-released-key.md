# An upgraded validator admits a key that 0.3.0 had released (open)

- **Found by:** a model that retested the storage fixes (recheck-store-4).
- **How it shows:** During a rolling upgrade, a removed validator's key can follow the blocks and its shards' state again.
- **Cause:** 0.3.0 stores no release and confirms no history, so the new [handover](bug-release-before-history-handover.md)
  starts again for every retired validator.
- **Not fixed:** Adopting the old rule at the upgrade would make the early releases of 0.3.0 permanent, and others follow
  releases. A validator with the only copy of some history would then be locked out.
- **Workaround:** Finish the upgrade, and block the removed validator's address meanwhile.
- **Test:** `release_by_an_earlier_version_outlasts_the_upgrade`, expected to fail.
