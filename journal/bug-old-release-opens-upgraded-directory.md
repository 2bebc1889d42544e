# Release 0.3.0 opened a data directory with blocks of version 4

- **Found by:** a model that checked the promises under a rolling upgrade (fourth-promise-1).
- **How it showed:** Started by mistake after the activation, 0.3.0 took the new records for corrupt, halted, and deleted the snapshots above its own head.
- **Cause:** The directory kept version 2, so that an upgrade can be undone before the activation. Nothing raised it afterwards.
- **Fix:** A node, `restore` and `import` write version 3 to `chain-id` before their next record once they know the activating change.
- **Test:** `version_3_network_killed_under_load_continues_and_activates_version_4`. The tester's script runs the real 0.3.0.
- **Cost:** Data directory version 3, and one further synced write.
