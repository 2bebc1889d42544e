# A re-signed payment that had executed was answered `congested`

- **Found by:** a model that tested the mempool (third-pool-2).
- **How it showed:** A congested replica refused a payment's second signature, and then the first executed. For 6 more blocks, retries got `congested` instead of the outcome.
- **Cause:** A regression of 52f8d125. Execution deleted only the refusal record of the executed hash, so `screen_retry` refused the other signature without reading the state.
- **Fix:** The records also index a digest of sender and replay key, which `remove_conflicting` deletes. A retry without its digest reads the state.
- **Failed attempt:** With a plain set of digests, an expiring record deleted the digest of a live one. The index holds the height of the latest refusal.
- **Test:** `retry_reads_the_state_after_another_signature_of_its_payment_executes`, for ids and nonces.
- **Cost:** One hash map operation for each refusal and executed transaction, and an estimated 13 MB more at the limit of records.
- **A race in that fix**, found by reading it: If the first signature executed between the second's state read and its refusal, the refusal restored the digest.
  A batch now carries the last chunk of the state that it read. If the pool has seen a later one, the refusal keeps its tick but no digest, which costs its retry one state read.
  `retry_reads_the_state_if_its_payment_executed_between_its_state_read_and_its_refusal` was seen failing.
