# A re-signed payment that had executed was answered `congested`

- **Found by:** a model that tested the mempool (third-pool-2).
- **How it showed:** A congested replica refused a payment's second signature, and then the first executed. For 6 more blocks, retries got `congested` instead of the outcome.
- **Cause:** A regression of 52f8d125. Execution deleted only the refusal record of the executed hash, so `screen_retry` refused the other signature without reading the state.
- **Fix:** The records also index a digest of sender and replay key, which `remove_conflicting` deletes. A retry without its digest reads the state.
- **Failed attempt:** With a plain set of digests, an expiring record deleted the digest of a live one. The index holds the height of the latest refusal.
- **Test:** `retry_reads_the_state_after_another_signature_of_its_payment_executes`, for ids and nonces.
- **Cost:** One hash map operation for each refusal and executed transaction, and an estimated 13 MB more at the limit of records.
- **Remaining race (from reading the code):** If the first signature executes between the second's state read and its refusal, that refusal restores the digest. The error is retryable, and the outcome follows with the retry's turn.
