# A repeat was answered `credited` under an id that later expired

**Found by.** A model that checked records of clients' requests under faults (history-6).

**How it showed.** If the replicas failed during a repeated payment, the answer had the first transaction's status under
the repeat's id, without a proof. A conflict lost its `first_transaction`.

**Cause.** The response started as the batch item, and a failed second read was ignored.

**Fix.** Only `accepted` survives a failed read. Any other result becomes the read's error, with the disposition
`unknown`. A first version failed whenever one replica denied the execution, so the second read now verifies each claim
of absence.

**Test.** `answers_a_repeat_completely_or_retryably_whenever_the_replicas_fail` in the gateway's `api` tests.

**Cost.** A retryable error replaces a partial answer.
