# A narrow path got packets that were 4% too small

Found by a model that reviewed changed tests.

**Symptom.** On a path of 1,420 bytes, packets had 1,353 bytes instead of 1,416, and 85265d7 lowered the test's
expectation to match.

**Cause.** The search's step was half of its range, so that one probe confirmed an MTU of 1500.

**Fix.** The step is 64 bytes again.

**Tests.** `finds_smaller_mtu_after_failed_probes_and_recovers_the_full_one`.

**Cost.** One more probe for each new connection.
