# Suspended validators counted as reachable

Found by a model that tested the status page in a browser. Clients 28 has the same cause.

**Symptom.** With 44% of stake suspended, the page said "100% of stake is reachable" for 6 s, and for good on an
observer that had started during the halt.

**Cause.** The status did not say whether a probe had ended. Only a stalled node probed, and a node that starts during a
halt stays in `syncing_blocks`.

**Fix.** `has_probed_validators` in `/v1/status` says so, and the page says "Still checking" until then. A node that has
not been ready at one head for 5 s probes too.

**Tests.** `test_halt_claims_no_reachable_stake_before_the_probe_ends` and
`test_observer_that_starts_during_a_halt_names_suspended_validators`.

**Cost.** "Halted" appears about 4 s later, after "No recent block". The status has one more field.
