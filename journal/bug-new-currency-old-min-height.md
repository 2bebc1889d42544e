# With an old `min_height`, a lagging node called a new currency malformed

**Found by.** A model that retested the API's fixes (recheck-api-2).

**How it showed.** A paused node answered a transfer in an added currency with the final `malformed_request`, if it had
reached the request's `min_height`.

**Cause.** [The first fix](bug-new-currency-malformed.md) passed the read barrier only without `min_height`.

**Fix.** A currency that is still unknown at `min_height` also passes the barrier, like an unknown sender.

**Tests.** `calls_a_currency_unknown_only_at_the_height_that_the_client_may_have_seen` and
`calls_a_binary_currency_unknown_only_behind_the_read_barrier` in the gateway's `api` tests.

**Cost.** While the barrier fails, a batch with a mistyped currency gets `node_behind` as a whole.
