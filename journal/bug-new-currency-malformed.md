# A lagging node called a new currency malformed

**Found by.** A model that replayed other ledgers' bug reports (reports-3).

**How it showed.** A JSON transfer in an added currency got the final `malformed_request` from a node that was behind,
despite `min_height`.

**Cause.** The body was converted before any height was considered.

**Fix.** An unknown currency first waits for `min_height`, and then [passes the read barrier](bug-new-currency-old-min-height.md).

**Test.** `calls_a_currency_unknown_only_at_the_height_that_the_client_may_have_seen` in the gateway's `api` tests.

**Cost.** A mistyped currency costs a read barrier.
