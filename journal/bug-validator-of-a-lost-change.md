# A validator that a lost change had added never synced after a whole network's restore

- **Found by:** a model that followed the runbook (runbook-8).
- **How it showed:** It stayed in `syncing_blocks`, also after the change was active again.
- **Cause:** Its home kept the proof of the lost epoch, and no step of the procedure named that home.
- **Fix:** Step 7 of "Restoring a whole network" in docs/history.md. The node cannot discard the proof by itself, because that
  proof is what keeps retired keys from showing it another epoch.
- **Test:** None in the project, because no code changed. The tester's scenario passes with that step.
- **Cost:** One step for the operator.
