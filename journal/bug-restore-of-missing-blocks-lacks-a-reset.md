# The runbook's action for missing blocks left the chain stopped

- **Found by:** a model that followed the manual (procedure-4).
- **Symptom:** After the restore of an observer's later blocks, every validator reported a rolled-back vote log, and none voted.
- **Cause:** Those blocks prove votes above the first reset, so the validators are right to wait. The runbook named the restore, but not the reset that must follow it.
- **Fix:** The action repeats both commands. A restore never writes the vote record, because only the operator can accept the risk of signing twice.
- **Test:** None in the project, because no code changed. The tester's scenario passes with that step.
- **Cost:** None.
