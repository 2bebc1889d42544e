# Namespace, MTU and abuse tests passed too easily

Found by a model that reviewed changed tests.

**Symptom.** The namespace tests passed in CI without a namespace. dfa2569 removed the MTU test's limits. The abuse
test's honest client retried a declined or expired transfer, an invalid response, and any read with a status of 500 or
more.

**Fix.** A skipped test fails if `CI` is set. The honest client retries only errors that are known to be temporary. The
MTU test again requires a recovery within 5 s, 90% of the block rate and 90% of chunks, measured by block timestamps.
Its blocks take 2 s, because with 1 s blocks a busy machine alone had reached the limit of 90%.

**Tests.** `retries_only_temporary_errors` and `blocks_are_normal_five_seconds_after_the_mtu_falls`.

**Cost.** The MTU test takes about 20 s longer.
