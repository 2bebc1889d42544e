# A lagging node listed too few currencies

**Found by.** A model that checked records of clients' requests under faults (promise-2).

**How it showed.** A node that had missed a change answered `GET /v1/currencies` without the new currency, and ignored
`min_height`.

**Cause.** The route selected no head.

**Fix.** It waits for `min_height` or the read barrier like every other read, and names its `height`.

**Test.** `lists_the_currencies_only_at_the_height_that_the_client_may_have_seen` in the gateway's `api` tests.

**Cost.** During a halt, the route needs `min_height`.
