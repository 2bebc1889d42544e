# Python's `AsyncClient` waited for a hanging signer without limit

Found by a model that tested the public interfaces.

- **Cause.** The polling loop awaited the signer, and so never collected the call's timeout.
- **Fix.** The signer runs as a task, which the end of the call cancels.
- **Test.** `test_hanging_async_signer_does_not_outlast_the_timeout`. The fix has no cost.
