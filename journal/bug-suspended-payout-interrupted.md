# A payout that was suspended for over 15 s could stop when it resumed

Found by a model that repeated the test suites on a busy machine.

**Symptom.** `run_that_is_paused_past_its_id_window_adopts_what_another_run_paid` failed once, after a pause of about 20 s. The resumed run
ended with "the deadline of the call passed", although every node was healthy. Nothing was paid twice.

**Cause.** One look-up that passes `read_timeout` ended a batch of the Rust SDK, and the suspension counted toward that timeout.

**Fix.** A batch repeats such a look-up once. The Python SDK is unchanged, and was not tested for this.

**Tests.** `continues_after_one_look_up_that_passes_its_deadline`, which fails with the same error without the fix.

**Cost.** A batch whose look-ups all fail stops after two read timeouts instead of one.
