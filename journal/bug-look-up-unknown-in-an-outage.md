# An outage made a look-up `unknown`

**Found by.** A model that tested the API and the SDKs (the gateway's share of api-6).

**How it showed.** `POST /v1/payments/status` answered 200 with `unknown` when no replica replied, which clients read as
pruned history.

**Cause.** Every error but `overloaded` became `unknown`. A final error of the search for a past set also replaced a
retryable one.

**Fix.** A response that would decide no payment is an error if any cause is retryable. Clients already ask again until
a response decides none, so this also protects those of 0.3.0.

**Test.** `fails_a_look_up_that_decides_nothing_because_of_an_outage` in the gateway's `api` tests.

**Cost.** None.
