# One faulty replica stalled its shard

Found by a model that tested the protocol with one lying node.

**Symptom.** One replica of four displaced every honest chunk, made each honest producer wait, or was left as the only producer after the others were demoted. No alert fired and repair never started.

**Cause, fix and cost.** See [producer-turns.md](producer-turns.md).

**Tests.** The simulator's `turns.rs`, and `demoted_replicas_that_run_return_if_too_few_candidates_run`.
