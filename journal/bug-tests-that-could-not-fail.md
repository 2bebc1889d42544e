# Namespace, MTU and abuse tests passed too easily

Found by a model that reviewed changed tests.

**Symptom.** The namespace tests passed in CI without a namespace. dfa2569 removed the MTU test's limits. The abuse
test's honest client retried a declined or expired transfer, an invalid response, and any read with a status of 500 or
more.

**Fix.** A skipped test fails if `CI` is set. The honest client retries only errors that are known to be temporary. The
MTU test again requires a recovery within 5 s, 90% of the block rate and 90% of chunks, measured by block timestamps.
Its blocks take 2 s, because with 1 s blocks a busy machine alone had reached the limit of 90%. That is weaker than the
original, so a test of the QUIC engines in virtual time has the 1 s schedule: every witness part and vote of the first height after the fall
arrives within two further round trips, and those of the next 14 as early as before.

**Tests.** `retries_only_temporary_errors`, `blocks_are_normal_five_seconds_after_the_mtu_falls` and `heights_are_normal_one_second_after_the_interface_mtu_falls`.

**Cost.** The MTU test takes about 20 s longer.
